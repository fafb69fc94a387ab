# A quiet group kept a substitute that had no room

When two nodes die, a group that is left with one copy gets a substitute. If that disk fills up, the primary should report it, and the monitors then choose another.
But a primary reported only while a write was waiting. A group that nobody wrote to stayed on one copy for as long as we watched, which was three simulated minutes, while two other disks had 6% to spare.

A test of the reserve for two deaths began to fail when the monitor's threads changed the timing. We first blamed the batching of heartbeats, since 21 of 40 seeds failed with it and 2 without.
That was wrong: with the deaths moved by multiples of 13 ms, 20 failed with it and 17 without. The test had passed by the luck of where the deaths fell within a tick.

A primary now also reports when its group is on one copy and a learner's disk is nearly full. Reporting for every group on one copy was tried first.
A group that waited for a dead node's only good block then changed its substitute seven times, and threw away what each had copied.

The test is `a_group_that_nobody_writes_to_leaves_a_full_substitute_for_one_with_room`.

**What is left.** In two of nine timings every disk but the survivor's still ended over 99% full, with one or two groups on one copy. There the reserve itself was too small for seven nodes that tenants were filling.
