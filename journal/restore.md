# Restoring the monitors: the backup's map cannot be trusted

The first restore loaded the backup, moved its epoch and incarnations far ahead, and started. Its test passed: back up,
write, lose every monitor, restore, read. It passed with a node drained in between, too.

Writing the runbook's sentence on how old a backup may be made us try worse. Six nodes, a backup, three of them drained,
every block overwritten, and a restore:

- 109 of 256 groups stalled, and the volume could not be read.
- A group whose three old members had all given up their copies would not even stall. A member with no log takes the
  group for a new one, so it would serve zeroes, and then tell the real holders to delete theirs. We found that by
  reading the code, and did not wait to see it.
- With a split since the backup, the cluster came up with 128 groups over disks that held 256, and none became clean.

The design's one invariant, that every acting member holds every acknowledged write, is true of the *current* acting set.
A backup has some earlier one. Ceph searches past intervals for this; we gave that up on purpose, and here is the bill.

| option | verdict |
| --- | --- |
| Say in the docs that a backup is good only until data moves | Data moves unasked, five minutes after any failure. A warning does not stop a restore from destroying what survived |
| Refuse a backup that is out of date | Safe, and leaves the operator with nothing in nearly every real case |
| Have the restored monitors ask the running nodes | A new phase in the live protocol, used once in years; and the monitors cannot know when the last node has answered |
| **Take an inventory of each stopped node, and give them to the restore** | Chosen. A pure function of files, with no change to the protocol |

For each group, the complete copies with the highest position become the acting set (`state/restore.rs` has the
argument). Ceph rebuilds a lost monitor store from its OSDs in much the same way. The price is a loop over every machine,
and that the operator must leave out no node that joined after the backup.

The test now restores a backup of three nodes after five more have joined, the groups have split, the first three are
drained and every block is overwritten; and then restores the same backup again, without one node. Planning that second
round showed that a fixed leap ahead of the backup is not enough, as the disks have been there already. The leap starts
from the highest number on any disk.

Volumes made after the backup are lost, and their chunks stay allocated: nodes do not know volumes' names or sizes.

## Every counter must leap, and from the disks

Two more were found later. A second restore of one backup gave a new volume the number of a volume made after the first,
so one tenant read another's bytes: volumes' numbers leapt from the backup alone. And members' numbers did not leap at
all, so the next node to join got the number of one that had joined after the backup. The first came from an outside
check, the second from reading. The incarnations on the disks tell how many restores there have been since the backup,
and both counters now leap once for each.

## Layers that have changed since the backup

Snapshots gave the catalogue a say in what the chunks mean. A backup from before a rollback showed the abandoned layers; one from before a
flattening showed the parent through later trims; and a deleted snapshot or volume came back with whatever merging and purging had left of it.
The page said so, which stopped none of it.

| option | verdict |
| --- | --- |
| Work it out from the layers on the disks | Impossible: a freed layer leaves no trace, and a rollback's layer looks like a snapshot's |
| Keep one epoch on each disk, and refuse any older backup | Safe, but a fleet deletes a snapshot every second, so no backup would ever do |
| Keep the volumes that have changed, and lock those until an operator accepts them | Planned, with a new order and a new error. It still loses those volumes |
| **Keep the changes themselves, and make them again** | Chosen. It turned out to be the least code |

The surprise was that a rollback can be repeated exactly from two numbers, even to a snapshot that the backup never knew: layers form a
tree, so that snapshot is the lower part of something that the volume once read. The map carries the last 4,096 changes, and each
node journals them before any entry that acts on them. A full list is about 32 KiB in each checkpoint. Past that the restore refuses.

Looking for siblings found one: restore an older backup, run, and then restore a newer one. The cluster has meanwhile written into layers
that only the newer one knows to be frozen. Each restore is therefore on the list too, and such a backup is refused.
