# A reload in ordered phases

**Problem.** The independent checks at 62589170 found seven ways in which a reload showed: [steps-1](bugs/steps-1-a-reload-let-a-late-write-land.md), which lost data, steps-4, steps-5, steps-6, steps-10, steps-11 and snaps-3.
In most of them one part of the gateway went on while another had not finished. [The manual](../docs/internals/reload.md) has the phases as they are now, and the list of what a gateway holds.

## When a guest is served again

| option | verdict |
| --- | --- |
| Serve each guest as soon as its volume is open, as before. | It lost 205 of 1,920 writes in steps-1's script. |
| Keep the lanes paused until every guest is back. | Not built. One volume that must wait out a lease would pause all the others. |
| Seat each guest at once, marked as held, and release a volume's guests together. | Not built. A held guest would still be watched, so its hang-up could close the volume before the monitors had heard that it was kept. |
| Keep a volume's guests in the lobby, with their open claims, and seat them in one order to the lane. | Chosen. A lane needs no new state for a guest, and reads nobody between two seatings. |

The pause grows by one report to the monitors for each volume. That report was sent before, but nobody waited for it. The longer pause was not measured on a quiet machine.
If the monitors vanish at that very moment, guests are served after 8 s all the same. The worst that follows is a needless bar.

The old program used to drop a guest that had hung up during the pause, so a client that left in good order counted as lost. It is now handed over like any other, and the next program sees it leave.

## Saving

Saving used to be a stage in which a lane went on running, under one limit of 500 ms for stuck guests and for the work itself. The wait for stuck guests now belongs to the last pause, and saving is one step with no limit.
To call a slow save off was rejected: saving consumes a device, and every front would have needed a way to undo it. The one foreseeable failure, a lack of descriptors, is checked beforehand.

A lane that has saved parks its thread. When it ended instead, it dropped the questions that the lobby had asked, and clients were told that the monitors had no quorum.

## Those who are coming in

Handing over a handshake would mean saving TLS and every step of three protocols, so the reload waits for it. One wait with the gate shut would let an idle connection keep every VM from starting for its whole length.
So the long wait is made with the gate open, and covers only those that were there at the signal. The wait with the gate shut is at most a second.
If an NBD client or an order needs longer, the gate opens and the reload tries again. Only its eighth attempt goes ahead regardless.

**A wrong guess.** NVMe and vhost handshakes were at first waited for only a second, since hosts and keepers connect again. The storm of reloads then lost an NVMe `Connect` in 2 of 60 runs.
Both logs show that second running out. A first connection is not repeated, and by reading, an open can take five seconds after a reload to fewer lanes, if a lane that is gone was still detaching that volume. So everyone gets the long wait, but for an NVMe host that is being held.

## Size

`reload.rs` had 418 lines, and `lane/mod.rs` 671. The second half of a reload is now `resumption.rs`, and a lane's part is `lane/saving.rs`. `Stage::Saving` and `DRAIN_LIMIT` are gone, and there are five new constants.
