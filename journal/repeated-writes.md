# A write that Ballast itself repeats

**Problem.** After a gateway's crash, its successor takes a vhost guest's owed writes from the ring and does them again. One that had already taken effect then took effect twice, the second time on top of another guest's later write ([record-3](bugs/record-3-a-vhost-write-landed-twice.md)).
In four runs of 25 kills each, 4 to 17 of 32 blocks had a history that no order explains. NBD and NVMe do not have this problem: their clients see the connection break, and send a new request themselves.

## Options

Only the last was built. The others were rejected by reasoning.

| option | verdict |
| --- | --- |
| Fail the owed writes. | Right, but a crash would then give guests I/O errors, which P34 forbids. |
| Read the blocks first, and skip those that hold the write's bytes. | Other bytes may be older or newer, which is the very question. |
| Write a block only if nobody has since the write began. | It needs a version for each block, and a round trip before every write to learn where "since" is. A partial write by another guest defeats it. |
| Send the old request again under its old incarnation. | Nodes refuse an ended incarnation, and all fencing rests on that. |
| Note each piece's request before it is sent, and ask the primary about it afterwards. | Chosen. Groups already remember each lane's requests, so a write carries nothing new. |

## The design

1. The device gives each write a stamp of 15 bits, in the spare bits of its slot in the used ring. Release 0.3 leaves those zero, so a write that it took matches no trail.
2. The gateway notes each piece's range and request in a file in shared memory, before it transmits (`gateway/src/trail.rs`, `daemon/src/gateway/ledger.rs`).
3. The successor cuts the write into the same pieces, and sends `Write::Inquiry` for each that had no answer. It writes only those that the primary has never applied.
4. A group no longer forgets an ended life at once. It sets that life's requests aside, until later ones need the room.

The worst mistake would be to skip a piece that was never written. Three things guard against it. A trail is believed only for the same memory, volume, queue, head, stamp and range.
A refusal is noted before any later request can tell the group that it was heard, since a group cannot tell an answered request from an applied one. And a file that cannot be written is removed.

The notes are kept for each guest, and not for each lane as the proofs are. With a lane's file, a note that no guest claimed would have lived on until its stamp came round again. In a guest's file, the next write on that head replaces it.
The keeper was not given the file, because keepers outlive upgrades and those of 0.3 would not have it.

Lives that are set aside lie in the same table as the live ones, under numbers that no gateway has. So no stored type changes, and release 0.3 forgets them as it would any ended gateway. Only the inquiry needs format 9.

**A wrong guess.** The first plan was to forget the lowest incarnation first. That would have forgotten first the gateway that had run longest, however lately it had crashed. They are forgotten in the order in which they ended.

## Cost

Each piece of a vhost write makes two notes, and a lane makes one `write` to shared memory for each guest that has notes in a turn. That has not been measured.
An eighth of each group's room for request ids, and at most 512 items, is reserved for ended lives, and goes into every checkpoint. A guest that has written has one more descriptor in the gateway.
A guest that dies while its gateway is down leaves a file of some tens of KiB in shared memory, until the machine restarts.

## What is left

An owed write is still simply done again in these cases. It then shows only if another client has read it and overwritten it meanwhile.

- The cluster is still in format 8, or release 0.3 took the write.
- The guest migrates while its gateway is dead, since the notes stay on the source. Its keeper now prevents that, if it has heard that the volume is shared.
- The next gateway has neither the last one's `/dev/shm` nor its directory of sockets, or both were full. The first alone is enough if the volume was shared only after the guest's last write.
- More lanes that wrote to the group are away at once than half of its room for ended lives holds, and then so many others end that it forgets this one. Or those end between the gateway's return and its question. Refusing then was rejected: a group cannot tell a life that it has forgotten from one that never wrote to it.

[record-3b](bugs/record-3b-an-owed-write-without-its-trail.md) says how the last two were narrowed, and why the rest remains.
