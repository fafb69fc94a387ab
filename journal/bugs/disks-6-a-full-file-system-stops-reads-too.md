# disks-6: a full file system stopped reads too, and `status` then blamed the disks

**Found by** the independent check of failing disks at 62589170.

**How it showed.** One volume filled the file system beneath three sparse disks, and a read of another had no answer for 60 s. After the deletion, `status` said that every disk had failed.

**Cause.** ENOSPC made the store faulty, like any failed write. The node then refused reads, and the monitors marked it down.

**Fix.** A store that only lacks space goes on reading. The leader marks its node down only if each of its groups has two other members that can write, and from format 9 on records the true reason.
The disk is revived only once it has room for a checkpoint and 2 MiB more, since a node that cannot record its start serves nothing. A node that starts on a full file system waits, where it used to end.

**Tests.** The script `full-file-system-stops-reads.py` now reads for half a minute, and checks `status` afterwards. It passed ten times of ten. In `a-node-ends-for-want-of-space-or-descriptors.py` a node of 0.3 ends as it starts, and one of this release waits. Neither ends for want of descriptors.

**What is left.** A shared volume's reads wait once its group has had to peer, since that takes a write. So do all reads of a node that has restarted meanwhile.
`nodes_that_restart_on_a_full_file_system_answer_reads` shows the latter in the simulator, and is expected to fail. No fix has been tried.

An order that no node could store said only to start the nodes, which were running. It now also says to make room, as `an_order_that_is_refused_on_a_full_file_system_says_to_make_room` checks.
