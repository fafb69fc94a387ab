# health-6: nodes that suddenly got all the load were sidelined

**How it shows.** In the shape "hot node", every request goes to one chunk, whose three disks can do 2,500 operations a second. At 4,000 requests a second a healthy node was sidelined on 1 seed of 16, 0.6 s after the onset.
In shorter runs, that happened on 0 seeds of 24 at 3,200 and at 4,000, and on 10 of 24 at 6,000. The same ten fail without the fixes of health-3 and health-4.

**Cause.** A stall that tenants feel counts four times over, so a member that its group must keep reaches the limit in 0.6 s. Load would excuse it, but the node's load is an average, and has not yet risen by half.

**What we tried.** We did not weight the stalls of a node that has a queue and does more than the median node and than it did before. That left 4 seeds of 24, and may slow true verdicts, so we dropped it.

**Fix.** The node now says what its disk finished during each probe, which needs no time to rise. A probe that this work explains is [no proof](monitor-5-a-verdict-needs-a-second-opinion.md), and a verdict needs proof.

**Test.** `nodes_that_suddenly_get_all_the_load_are_not_sidelined` failed before, and now passes on all its 32 seeds. The cost is on that page.

**Attacked.** We tried whether load now hides a sick disk. It [did not](monitor-5-a-verdict-needs-a-second-opinion.md).
