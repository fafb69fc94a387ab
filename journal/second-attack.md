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

## What is left

- Members still apply no back-pressure for trims. Eight volumes of them took a node from 53 to 220 MiB, where it stayed.
- A request for much of the gateway's pool can wait for as long as other volumes hold it ([guest-memory.md](guest-memory.md)).
- Two nodes that lie together stop the leader until they are revoked ([ways-in.md](ways-in.md)).
- By reading: a monitor tells the others of its new life before it has saved it. If it is killed again within that one write, its marker no longer proves it,
  and with one of three dead that costs a `declare-lost`. It is safe.
