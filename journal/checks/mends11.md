# An attempt to break a451f7c1, 485171cc, e12801f9, 60bd690d, 4312ee64, c37a6350 and 7d9f7ca2

The program was b2629768. The scripts belong in `known_issues/leads/`, and each passed with `control`.

## Finds

**mends11-1, lost data (guarantees 2): `a-vm-that-drops-root-overwrites-its-successor.py`.** A QEMU with `-runas` on loopback lost its gateway, and overwrote its successor, 2 times of 2.
It reconnects with the same process and another user, so it passes for a new peer. Release 0.3 has this too. Try matching on the process alone when that is known.

**mends11-2, lost data (guarantees 2): `a-vm-on-tcp-from-0.3-overwrites-its-successor.py`.** A client that connected before `upgrade finish` stays anonymous afterwards, even through a reload.
It was lost and replaced after the upgrade had finished, and overwrote its successor, 2 times of 2. This is a gap in the fix. Try identifying connected clients when format 9 begins.

**mends11-3, lost data (guarantees 2): `a-look-from-its-machine-lets-a-replaced-client-write.py`.** One visit by a tool on the lost client's machine makes the loss anonymous, in `note_returns`.
The old client then overwrote a successor from a different machine, 5 times of 5, on private and shared volumes. Release 0.3 has this too. Try keeping the identity until that peer has written.
With `failover` the old client goes to another gateway, and wrote 5 times of 5, since a peer is refused only where it was lost.

**mends11-4, lost data (guarantees 2; libvirt.md): `a-replaced-sharer-still-escapes-by-migrating.py`.** A refused sharer migrated and overwrote its successor if its disk had been plugged in, or if the successor had another UUID, each 2 times of 2.
`check_sharers_arrival` knows only earlier starts of the same UUID, and any source that is not held frees its target. Release 0.3 did not refuse the old domain at all. Try letting no replaced source free a target.

**mends11-5, a hang with no fault (P83): `a-migration-stops-its-neighbours-writes.py`.** While one sharer is migrating to a hypervisor, another that arrives or starts there cannot write.
Its write still waited after 30 s, and ended with the first migration, 2 times of 2. Meanwhile `status` advised ending that migration's source or target.
Release 0.3 passes. The cause is c37a6350, which shuts the gateway's one door. Try holding only the arriving domain's clients, or lifting the hold when a neighbour comes.

**mends11-6, a refusal after a restart (libvirt.md): `a-disk-that-has-moved-is-read-only.py`.** Five seconds after a restarted gateway was back, an idle NBD disk was unplugged and given to a second domain, which paused with an I/O error, 2 times of 2.
QEMU does not reconnect an idle disk, so the first domain's note stays. The manual admits that only for an unplugging while the gateway is away. Release 0.3 passes, and the note comes from 7d9f7ca2.

## What held

- **Large requests.** Five runs had 15 stalls of a group, by pauses and kills, with ten volumes writing to it and a reload asked for in each. In 13 of them all ten writes were still waiting at the end.
  Meanwhile over 5,000 requests of 1 to 32 MiB went to a private volume, a shared one on two gateways, a clone and a snapshot. No block was torn, misplaced or stale, and all 150 of those writes read back right.
- **NVMe.** Linux without multipath, with a timeout of 3 s, made 24 writes of 1 MiB through six kills under a limit, six reloads under a limit, and six kills during a stall. None of the 72 failed, and the bytes matched.
- **TCP.** In 28 of 36 combinations of sharing, gateways, restarts and reloads, the old machine was refused. Seven are mends11-3. In one, an unsharing after the loss kept the successor out too.
- **libvirt.** A stranded vhost target stayed held through a reload and a kill of its gateway and the monitors. A private volume's domain gained nothing by migrating after a rollback, a detach or a takeover.
  Migrated readers and their neighbours kept writing domains out, saw new data, and left their saved images fit or outdated as they should.

## Changed tests

All are as strict as they were. In `bars.rs`, `reload_storm.rs` and `nvme_waits.rs`, code has only moved into functions. Cinder's `moves.py` and the rows of `scripts.txt` are stricter. The script for k-24, which only reported, has given way to a test that asserts.

## Leads

- libvirt gives QEMU's I/O threads control groups of their own, so a reconnection from one may be mends11-1 again. That was not tried.
- In one of the five runs, on overloaded cores, a large reader was disconnected. Its log was not kept, and it did not repeat. The rule against holding memory for 2 s may explain it.
- After a gateway's crash, the first migration of a domain with an idle NBD disk failed, 3 times of 3, and with release 0.3 too. The source ran on, and a second attempt after a write succeeded. It was not traced.
- No run was aimed at e12801f9 under an overload, or at an NVMe host that sends slowly.
