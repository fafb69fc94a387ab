# operator-10b: a node that was down at its removal wrote once more to its old disk

**How it showed.** A node was drained, stopped and removed. Its disk was then used raw, which left a copy of the root in place and no signature that we know. When its unit
started again, it rewrote the root, the image and the journal over the new data, and only then heard that it had been removed.

**Cause.** A node opened its store before it spoke to the monitors, and opening writes.

**Fix.** Opening is now two steps. `Store::recover` only reads. The daemon then asks the monitors (`node/permission.rs`), and neither writes nor formats until the leader,
confirmed by a quorum, says that the node has not been removed. The question says how late a map the disk has seen, so monitors that are all empty still learn that there has been a cluster.

**Test.** `a_node_that_was_down_at_its_removal_writes_nothing_to_a_disk_that_is_used_raw` was expected to fail. It now also starts the node while every monitor is down.
The reproducer of operator-10 finds the disk unchanged.

**Cost.** There are two new messages, and a start takes one more round trip and one round of the quorum. A node that reaches no leader could not serve before either.

A node that has only been stopped is still a member, and its disk is still its own. It cannot tell raw data from damage, so remove a node before you reuse its disk.

**Attacked.** A real cluster was started cold in four orders, two of them with a monitor missing, and served within 0.9 s of its last process. A killed node served again 40 to 60 ms after it was started.
The tests of restores pass. Nothing broke.
