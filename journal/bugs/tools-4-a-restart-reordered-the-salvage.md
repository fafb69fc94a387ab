# tools-4: after a restart, `status` advised salvaging the wrong disk

**How it showed.** A group had only old and blank copies. Once the node with the blank disk had restarted, `status` listed it first, and salvaging it erased what the old disks held.
A current disk that had been put back was listed last after a restart, and following the list lost 64 writes of 64. An independent tester of the operator's tools found both.

**Cause.** The list went by the verdict on each node's latest boot. At its second boot a disk is as the monitors last saw it, and so passes for current.

**Fix.** The verdict that made a node stale is kept for as long as it is stale in some group, and so is the mark by which a disk that is put back is recognized.

**Test.** The simulator's `restarts_change_no_disks_place_in_the_list` fails without the fix. Both of the tester's scripts now pass.

**Cost.** One more field in the monitors' state.
