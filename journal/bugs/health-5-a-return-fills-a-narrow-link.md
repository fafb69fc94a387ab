# health-5: a node that returned was sent all that it had missed at once

**How it showed.** `when_the_network_is_the_limit` failed on 2 seeds of 24. In one, p99 was 1.1 s some seconds after the overload had ended, against 18 ms before it.

**Cause.** A feed may have 2 MiB unacknowledged, and there is one for each group. When a node's feeds began again, each sent the entries that were kept for it as fast as it could.
In the trace, five groups sent some 390 entries to a link of 2 MiB/s, just as the node was made a member of its other groups, whose requests then queued behind those.

**Fix.** A feed stays as far behind the log as it began, and closes that gap in steps (`primary/replay.rs`). They grow while they are acknowledged about as soon as a member would, and shrink otherwise.
The gap also closes by one entry for every four new ones, so it ends under any load. A group that is not active, is on one copy, or has a member that is down, lagging or sidelined, sends at once as before.

**Test.** `a_node_that_returns_behind_a_narrow_link_is_not_felt` gave a p99 of 133 ms against 15 without the fix. With it, twelve seeds gave 0.8 to 1.2 times the calm p99.
The test now also requires that the node has caught up.

**Cost.** In that test, after an absence of 20 s, the groups are whole again within 6 s. A node that answers over half as slowly again as the members, and a millisecond more, makes up at the least pace:
a quarter of the group's rate of writes, and one entry in sixteen round trips. Its groups are on two copies for that long. Not measured on real processes.

**Attacked.** A seed found a group still on two copies a minute after all requests had ceased, since its learner was a little slower than the members and got twenty entries a second. A primary that has no tenants now sends at once.
`returns::a_slower_node_makes_up_at_once_…` failed before.

**Attacked.** A return was tried on slow disks, from further away, and while the other backup starved. A node that was a little slower than the others took 85 s and not 1.4, which is [gateway4-2](gateway4-fixes-that-cost-too-much.md). The least pace now rises with time.
