# verdicts-4: among idle disks that are all often slow, some are sidelined

**This bug is open,** and no fix has been tried. It breaks P60. It was found in the attack on [ci-2](ci-2-the-scale-test-shared-its-processors.md), but the verdicts come from the older rule of lags.

**How it shows.** In the simulator, 24 idle nodes have the same disk, on which 30% of reads take 15 ms longer. Within two minutes one to four are sidelined, on every seed that was tried, and the first after as little as 20 s.
Each "has lagged for 2.0 s, against the median node's 0.0 s".

**Cause.** It has not been traced. A probe is judged against the median node's latest, which is a quick one while under half are slow. What is not explained is why a few nodes then lag for so much longer than the median node.

**Test.** `idle_disks_whose_reads_are_all_as_often_slow_get_no_verdict` is expected to fail.
