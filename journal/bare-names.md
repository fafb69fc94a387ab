# Bare names: bar the gateway that has lost a client

## The problem

A VM that loses its connection comes back by its volume's name. QEMU's handshake on reconnecting equals its first byte for byte, an idle QEMU does not reconnect until it has a request, and a refused one tries for ever.
So a VM that had been replaced overwrote its successor's data ([clients-6b](bugs/clients-6-a-replaced-guest-came-back.md)), and one whose volume had been rolled back overwrote that ([clients-2b](bugs/clients-2-a-waiting-guest-looked-closed.md)).
Both were reproduced with real guests. Attachments mend them for those who use tokens, but bare names must go on working, and so must the takeover in five seconds.

## The options

A small model of two VMs, a tool, two gateways and an operator was searched exhaustively. It ran none of Ballast's code.

| design | result |
| --- | --- |
| refuse orders while a name is *awaited*, for 20 s after its gateway is back (what we had) | Wrong. An idle guest outlasts the timer, a `qemu-img info` ends the wait, and a takeover was not covered at all. |
| the volume sticks to its gateway until a clean disconnect | Wrong, since the tool that disconnects need not be the VM. Every fio run would also pin its volume. |
| it sticks until a forced attach | Wrong. It is free again once the successor has ended. |
| **bar the gateway that has lost a client, once the volume has changed elsewhere** | Safe between gateways and across rollbacks. |
| any design for bare names | Wrong if the old and the new VM use the same gateway. Only a token tells them apart. |

The bar had been tried once and dropped, because a VM could not move back after an ordinary crash. So most of the work is in lifting it without an operator.

## Who knows what was lost

A gateway that crashes can report nothing, so its clients must be on record before they are served. Proof needs to know who they were.

- **A file on the gateway's machine** was the first idea. It must be synced before each remote client is served, it must be shown to be complete after a reinstall or in a new container, and the simulator could not run it. It was not built.
- **The monitors** were chosen. A lane reports the set of its clients' *origins*, and waits for that before it serves a new origin. All remote NBD clients are one origin, and all on loopback are another, so further connections need no quorum.

An origin names the machine's boot, so "it has ended" is a fact that no later event undoes, and a proof may be late or repeated. The gateway looks for proof only when it is refused, so nothing polls.
A process's start time is not kept. If its number has been reused, the bar only stays up, and a "return" by that number shows that the old process has ended.
`/proc/PID` is not consulted either, since `hidepid` would make a live process look dead. A pidfd also sees one that has exited and has not been reaped.

## Wrong guesses

- *A plain close on loopback is clean.* That holds for NBD. Linux's NVMe host hangs up in order to reconnect, and keeps its writes, so it has left only once it has shut its controller down.
  Its name identifies it, so a host that reconnects undoes its own loss.
- *The peer of a vhost socket is QEMU.* After a restart it is the keeper, whose death proves nothing. The process is taken from the front end's own socket, which the keeper passes on.
- *A reload is a crash.* It is to the monitors, so every reload would have barred its gateway at the next rollback. The new program now takes the loss back if as many clients have come through as the old one had.
- *Any release by libvirt's hook lifts the bar.* libvirt also releases a domain that has failed to start, while the stale one may still run. Only the release of the domain that had the volume counts.
- *A first write is soon enough.* It is between bare names. But an independent reading found that a lost VM could come back as a reader between a forced attach and its successor's first write.
  It then kept the volume from the successor, or outstayed it and wrote. So an attachment bars the losers as soon as the volume is its own.
- *Only a client that is on record can be stale.* The same reading found a restored domain that is evicted before its QEMU has connected. An evicted domain now bars its gateway in any case.
- *A bar can be kept in the nodes' list of rewrites.* Each migration raises one, which would have made backups too old to restore. Bars share the attachments' limit instead.
- *The seeds' faults would produce stale guests.* In 150 seeds none was barred. With a third of the hang-ups made into failures, a lost guest was barred in 65 of 400 seeds, and one was let back in 235.
  With the first write's bar taken out, 15 of 150 seeds then failed.

## A restore of the monitors

A backup lacks later bars and later losses. Barring every name at once would be simplest, but would keep every running VM out after every restore.
So the nodes remember bars, as two hashes each. Losses are too many for that, so a restore assumes that any gateway may have lost clients of any volume: the volume's next change bars all the others.
That costs one `forget-guests` for each bare name that moves after a restore. If the nodes have forgotten some bars, all names are barred at once.

What is left is a volume that was made after the backup. The restore cannot know its name, so unless that was barred, a new volume of the same name is open to its old VM.

## Cost

A bare name's first client takes one more entry in the monitors' log before it is served, and its last takes one more before the volume is detached. A first write takes another only if somebody is to be barred.
A client of a new origin needs a quorum even if the volume is open, as when a second process connects to the Unix socket.
A new client on a barred gateway is refused until the bar is lifted. It sends the very bytes of the stale VM, so no safe default can admit it.

| | before | after |
| --- | --- | --- |
| lines, with the files' own tests | 154 in `awaited.rs`, and about 110 around it | 310 in `bars.rs`, 180 in `presence.rs`, 150 for origins, and 90 to name stale guests |
| timers that decide who may write | 20 s | none |
| limits that can drop a name | 4,096 | none. Beyond 32 known clients of a name on a gateway, the rest count as anonymous |
| orders that are refused | create, clone, snapshot, rename, rollback, import | none |
