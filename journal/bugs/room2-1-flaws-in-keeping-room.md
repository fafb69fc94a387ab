# room2-1, room2-2, room2-3: flaws in keeping room

All three came with the fixes for [own-6](own-6-room-for-an-absent-node.md) and [promises-11a](promises-11a-room-for-a-second-copy.md), and were found in the simulator. Each test is in `protocol/full.rs`, and fails without its fix.

**room2-1: one primary could claim all of a learner's room.** A learner believed any size that the primary of a stalled group gave it. With one lie, first writes to other groups got ENOSPC on disks
that were nearly empty. It now believes no more than about four times the mean of its own groups, much as the leader does. A liar can still hold that much for each stalled group that it leads.
The test is `a_primary_that_asks_for_all_of_a_learners_room…`.

**room2-2: a flood outran the quotas.** The sizes in a heartbeat left out the writes that were under way, so their room was granted twice. With 128 at once, 390 segments were written for a node
that holds 367, and it never caught up. Sizes now include them. The test is `a_flood_does_not_outrun_the_quotas`.

**room2-3: groups with plenty of room waited for dead monitors.** A quota was renewed only when it was spent or a second old, and a spent one made writes wait for 250 ms. On disks of 1 GiB a flood
met that wait when the monitors or their leader died. A quota is now renewed when half is spent, and after one of 64 segments or more the wait is 50 ms. The test is `first_writes_beside_an_absent_node_hardly_wait…`.

**Cost.** A leader that takes over 50 ms to answer leaves a primary without a limit until it does, if the absent node was far from full.

**Attacked.** The flood was repeated with the monitors 1 to 60 ms away, and outran the quotas again. That is [again-1](again-1-a-flood-outran-the-leaders-answer.md). The bound on kept room was only read.
