# Full tails made groups wait for each other for ever

This covers store-2, node-1, node-2 and store-R1.

**How it showed.** On disks of 64 to 256 MiB, large writes stopped the whole cluster with no fault, and restarts did not help (store-2). On a cluster that had shrunk,
full tails shut out peering's no-op (node-1). A learner that had caught up could not take the tails of its one-copy groups, and was never promoted (node-2).
A primary that pulled a tail in peering heeded no limit, and could overflow its disk's area for logs (store-R1).

**Cause.** Every group was promised room for one large entry, but a disk has room for 16 to 256, and nothing limits its groups. Primaries filled the room with
their own entries and then refused each other's. A tail that is needed whole was taken a part at a time, for many groups at once.

**Fix.** Nothing depends on the number of groups any more (`node/src/tails.rs`). Each entry says how many other copies lack it, and the fewer do, the more room it may use.
So what fills the top step is sure to commit, and frees the step beneath. Whole tails have two steps of their own, and a copy takes part of one only while the rest would fit.
Pulling obeys the same rule. The no-op that begins an interval is always taken.

A reserve for each group would take 64 MiB of a 64 MiB disk. Cutting entries smaller would have applied a retried write twice.

**What is left.** A group that loses its other members just as a copy has taken a whole tail keeps that step until it is repaired. Both steps would have to be lost so,
on two nodes that each need the other as a learner, before anything waited for ever. No seed has done that, but `two_survivors_whose_tails_are_full_become_each_other_s_second_copies` stages it on disks of 64 MiB, and is expected to fail.

A third step for learners alone might pass that test, and has not been built. It would leave such a disk under 0.5 MiB for its own entries, and a learner that has just been promoted could strand that step too.

**Tests.** In `sim/tests/protocol/tails.rs`, each seen to fail without the fix: `bursts_of_large_writes_do_not_jam_the_smallest_disks`, `full_tails_do_not_shut_out_the_no_op`,
`a_learner_takes_the_whole_tail_of_each_stalled_group` and `a_restarted_primary_pulls_no_more_than_its_disk_has_room_for`. Every run of the simulator now checks the limit on each turn,
and a new range of seeds has the shipped limits on small disks. Four of its first thirty failed without the fix.

**The reproducers afterwards.** `tails-deadlock.py`: 55,890 writes were answered, and none hung. `tail-jam.sh`: the two nodes went on without the third.

**Cost.** A group has at most 1.25 MiB of writes under way, where disks of 11 GiB and more allowed up to 2 MiB. On a disk that is small for its groups, large writes take turns, and
come down to a hundred turns a second for each node while stalled groups hold a third of the room. `Append` has one more byte.

**Attacked.** Twelve runs lost power on two of five small, loaded disks, eight times each, while others were peering or joining. None jammed, and four stay as `failures_that_interrupt_the_taking_of_whole_tails_leave_no_jam`.
Nothing shows that they reached the state under "What is left".
