# restores-4: `status` advised salvaging a copy that had hardly been rebuilt

**How it showed.** A node was being rebuilt on a blank disk when all three disks went back a moment. `status` listed that node first in 6 runs of 10, and salvaging it zeroed 191 blocks of 192.
The fix of [tools-5](tools-5-the-best-disk-could-not-be-salvaged.md) had caused it, and an independent tester found it while trying to break that fix.

**Cause.** The disk passed for one that had been put back, since it was further on than the disk that it had replaced. And a salvage took every group that had dropped the node, whatever it held of each.

**Fix.** A disk counts as put back only if it has not been written since its node went stale. A salvage leaves a group that had dropped the node as stale, unless its disk has been put back, the members are blank, or the node has no other groups.

**Tests.** The simulator's `a_node_that_was_being_rebuilt_is_listed_after_the_members_when_all_go_back` and the monitor's `and_those_that_had_dropped_it_as_stale` each fail with their rule removed. The tester's script now passes, 6 runs of 6.

**Cost.** One more field in the monitors' state.
