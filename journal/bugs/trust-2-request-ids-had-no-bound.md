# Request ids had no bound, and could fail every disk

This covers trust-2 and node-12.

**How it showed.** A gateway that never said that it had its answers made every node's checkpoint overflow, and the disks stayed faulty after restarts (trust-2).
One honest write that waited grew the same list, by one id for each write that passed it (node-12).

**Cause.** A group kept every number above the lane's watermark, and only the gateway moved that.

**Fix.** A write now also says from which number on its lane's writes all have answers (`wire/src/requests.rs`). A group keeps runs of numbers, which close up: there is one for each write that
waits, however many pass it. What a liar can add is bounded (`node/src/group/primary/ids.rs`). Each member tells the primary how many ids its disk has room for in each group. One gateway's
runs, over all its lanes, take at most an eighth of the least of those, and all runs stop at three quarters. A write beyond that gets `Busy`. A lane's oldest write needs no run, so it always goes on.
The ids of refused writes, which only memory holds, are bounded in the same way. Nodes forget an ended lane within a second or two, where they took ten minutes.

**What is left.** A lane that is new to a full group waits until another has ended. A gateway may have 256 lanes, which is most of the room on a disk of under 1 GiB.
A split doubles a disk's ids, and then the room for tails must take what is over, until lanes end.
`a_hundred_lanes_can_write_to_one_of_many_groups_on_the_smallest_disks` is expected to fail: with 512 groups on 64 MiB, the 79th lane waits.

**Tests.** `liars::a_gateway_that_never_settles_its_writes_fills_no_disk_with_their_ids` and `waiting::writes_that_pass_one_that_waits_are_not_each_remembered` in the simulator.
The first was seen to fail without the bound, and the second without the runs. `requests.rs` tries every order of five writes.

**The reproducer afterwards.** The test `a_gateway_that_never_settles_its_writes_cannot_fail_the_nodes_disks`, with gaps between its numbers so that no runs close up, passes on real processes: the liar is refused, and another tenant's write is answered.

**Cost.** Each write and each acknowledgement has one more number. Disks of over 20 GiB give up to 192 MiB more to their logs. The store's tests and the liars' now fill in the new field.

**Attacked.** The new rule was read, and the sabotage patch `watermark` is still caught. The split was not run.
