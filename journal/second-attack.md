# The second attack

Somebody who had written none of the fixes ran the first review's reproducers again at 4686cd1, read the fixes, and attacked the same surfaces.
The processes were real, on loopback, in a debug build on a busy machine. Each figure is one run.

## What was found

**A confirmed order could be lost, and two monitors could lead at once.** The Raft library takes up a change of members when it is committed. That is safe because
a monitor that holds a second change knows that the first is committed, and so is never two changes behind. But we never save the commit index. We counted on the snapshot
that follows each change, and that is a later write. A monitor with a slow disk saved two removals together, acknowledged them, and was killed. It restarted with the old five members.
With the two that had been removed it was a majority of those, and they elected a leader, while the two others were a majority of the new three and confirmed an order. When the sides met, the order was overwritten.

Until a proved monitor needed only a quorum, it would have had to hear from the true majority first. The model has no changes of members, and the seeds had not hit so narrow a window.
The first version of the test passed too: it needs both orders to be committed within one tick, and the stale side to win afterwards.

| option | verdict |
| --- | --- |
| Save the commit index with every write | Right too, but it changes the format for something that the log already shows. Not built |
| Acknowledge a change only once its forerunner's snapshot is saved | A second kind of held message |
| **Read it from the log** | Chosen. A change is proposed only after the last is committed, so all but the last in a log are committed |

**A reader could take the monitors down.** A read-only credential asked three monitors for a list of 20,000 volumes, on 100 connections each. The leader answered all that waited in one
turn, missed its heartbeats, and was replaced, about once a second. An attach failed after 8.8 s, the revocation after 7.7 s, and monitors reached 650 MiB. Any local user could do it through
the dashboard's port. Readers now stand in one line at each monitor, which rests after each answer for as long as it took. The attach then took 0.01 s and the revocation 0.05 s, at 66 MiB,
with no election. A price for each kind of question, as gateways pay, would need keeping up as questions are added; the time that an answer took needs no upkeep.

**Bare TCP connections made commands fail.** At 250 a second to each admin port, two `status` of three ended with "no quorum". A port freed 256 places every five seconds, and the command
queued behind the flood. An address that crowds the port now gives way at once, and all three were answered in under 0.1 s. A shorter tenure would only have raised the rate that is needed.

**A token outlived its maker.** A stolen admin credential could make a token for a century. Nothing listed it, and neither the revocation nor a new signing key ended it. Tokens can now be withdrawn.

**One volume could take every place on a lane.** With 4,095 connections open to it, no other volume on that lane could get another. The rule for memory now covers places too.

## What was tried without finding anything

| attack | result |
| --- | --- |
| the first review's scripts, as they were | none reproduced. Four now stop at their first oversized request |
| those four, kept within the new limits | 1,200 refused joins left the state at 2.1 KiB; 64 abandoned writes left the gateway at 19 MiB; unfinished frames on 240 lanes took a node to 44 MiB |
| its tests of the store and of stuck repair | they pass, but for one: a damaged image still leaves right checksums over wrong bytes. Every such copy is now incomplete and suspect, and a scrub after catch-up found 0 corrupt blocks in place of 3,584 |
| clients that pipeline writes, trims and zeroes over TCP or a Unix socket, paced or not, and then close, reset or shut down; a successor then writes | no late write in 1,228 rounds |
| five frames of a killed node's journal and images spoilt at random, and half the time a second kill during catch-up | ten rounds, with seven boots that found damage. Every scrub was clean and every byte right |
| the same, on the format that allocates by the segment | ten rounds, with six such boots, and the same outcome |
| 4,095 unfinished writes to one volume, to spend the pool through each connection's reserve | a neighbour's 32 MiB read took 0.15 s |

By reading only: the leader's applying ahead of its disk, hand-over, messages in pieces, founders, removed nodes, the replay of joins, the forgetting of ended gateways' requests,
the suspect mark across splits, and late writes under TLS and vhost. Bad sectors were not tried on real processes, and the datagram transport was not attacked.

## The reproducers once more

They were run again at e18ea4c, on a busy machine, once each. None reproduced.

| reproducer | result |
| --- | --- |
| a stranger's joins, in a row and at once; unfinished frames of 64 MiB | the first oversized request is refused, and the monitors stay at 17 MiB |
| a late write, behind limits and behind a stall | the successor's bytes stay |
| a replayed join; the first admin's certificate after a revocation by name | both are refused |
| a guest's refused writes | a neighbour's median read is 0.29 ms, against 0.23 beside valid writes and 88 in the review |
| throttled neighbours that hold the pool | a large read takes 2 to 19 ms |
| abandoned writes of 32 MiB | the client is pushed back, and the gateway's peak is 81 MiB |
| one gateway's flood on 128 lanes, with the present version in its greeting | six revocations of six pass within 0.2 s, with no election |
| the leader's disk hangs, and a node dies | the write is answered in 0.04 s |
| a founder that returns empty | it does not lead, and the volume that it was asked to make does not appear |
| eight volumes of trims | a node goes from 89 to 103 MiB and stays there. It was 450 in the review, and 220 before the scheduler held floods back |

The two patches and the script that flips a bit of the image are written for the disk's format 2, and cannot run. What they showed is in the store's tests of
damage, the simulator's stories of repair, and the store's benchmark of an aged disk.

Each finding that was only read has its answer in [damage.md](damage.md) or [monitor-restart.md](monitor-restart.md), but for two. `ballast up` did not sync the directory of a
disk file that it had made, which is no bug: it writes `cluster.json` there before anybody can connect, and syncs the directory for that. And a monitor still has no record of a clean stop, so
rebooting two of five while a third is dead needs `declare-lost`. That is safe, and the guarantees say so.

## What is left

- A request for much of the gateway's pool can wait for as long as other volumes hold it ([guest-memory.md](guest-memory.md)).
- Two nodes that lie together stop the leader until they are revoked ([ways-in.md](ways-in.md)).
- By reading: a monitor tells the others of its new life before it has saved it. If it is killed again within that one write, its marker no longer proves it,
  and with one of three dead that costs a `declare-lost`. It is safe.
