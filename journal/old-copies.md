# Accepting an old copy of a block

If every member loses a block's checksum while another node is away, [nothing can show that node's copy to be current](bugs/node2-5-a-block-without-its-checksum.md). EIO is then the right answer.
But an owner with no backup may prefer old bytes to none, and had no way to get them.

## There was no kept copy to accept

My first guess was that only an order was missing. That holds for a node that was drained in its absence. But one that returns to its group marks the block as damaged in its catch-up, which erases the only checksum that its bytes have.
So something had to be kept first. These options were weighed on paper, and only the last was built.

| option | why not |
| --- | --- |
| serve whatever lies in the extent | It may have rotted. If the block was a hole, it is another tenant's data. |
| leave the block, and call it disputed | Two nodes that missed the same write would agree, and settle the dispute for the old bytes. |
| leave the block, and list it as unproved | Every read must then heed the list, and a mistake in it serves old bytes in silence. |
| store a disguised checksum | Other members would copy it, over a true one that they had only failed to read. |
| **mark the block as before, and note its old checksum beside the log** | |

Only a read for this order looks at a note, so one that is lost or stale can make no other read wrong. Notes go when the group has no damage left. They may take a 64th of the room for request ids,
which is about 1,900 blocks on the smallest disk, or 400 that lie apart. Beyond that a block is marked with no note, as it was before. A mark would drop bytes that are still only in the journal, so the catch-up first waits for a checkpoint.

## The order

The primary writes the copy as an ordinary entry. So it is on all members or none, takes its place among guests' writes, and needs no recovery of its own.

A lasting order in the monitors' state was the other choice. It could take effect hours later, when a node returned, on a block that had been lost again since. So the state keeps only the event.
The leader repeats the order while the operator waits, and the primary takes a step only as a repeat arrives. After a change of leader or primary it begins again, which is harmless, though the count of accepted blocks may then be too low.

The primary asks every holder afresh, and waits for any that is down or cannot read. If a member has the block's checksum, no copy is accepted: one that matched would have mended it, so the others are known to be old.
Among several copies it takes the one whose chunk has the latest version. A member's counts as the latest, which may be wrong, but any of them "may be old".

## What it cannot do

- The note stays on its node. If that node is drained it keeps its copy, but a new disk loses it.
- A write that was still in the absent node's tail is not in its copy, since the catch-up discards the tail. My first tests expected it, and got the hole from before.
- A node that returned under 0.2.0 made no note.
