# verdicts-4: among idle disks that are all often slow, some are sidelined

It broke P60. It was found in the attack on [ci-2](ci-2-the-scale-test-shared-its-processors.md), but the verdicts come from the older rule of lags.

**How it shows.** In the simulator, 24 idle nodes have the same disk, on which 30% of reads take 15 ms longer. Within two minutes one to four are sidelined, on every seed that was tried, and the first after as little as 20 s.
Each "has lagged for 2.0 s, against the median node's 0.0 s".

**Cause.** A probe is judged against the median node's latest, which is a quick one while under half are slow. A node whose probe is late is probed again every 20 ms, and now and then has such a run of late ones that it trails.
It then takes one or two seconds to work that off. A trace showed some twenty such lags in two minutes among the 24 nodes, so the median node has hardly any, and one or two of them make a verdict. The second opinion agrees, since the slow reads are real.

**What was tried.** The median node has as much of that second opinion against it as any, up to 10 s here. So a trailing node's limit was raised from 2 s to twice that figure.
That left verdicts on 2 seeds of 24, and on 3 of 4 with 40% of reads slow. Most came in the first seconds, before the figure had grown. It would also put off true verdicts on a noisy machine, by an amount that was not measured. Half a cure was not worth that.

**Fix.** That attempt compared sums, but a node in doubt is probed a dozen times as often as the median one. They are now compared probe by probe: each counts for what it shows, less twice what the median node's probes show on average (`health/proof.rs`).
A disk like the others then loses evidence faster than it gains any, however often it is probed. The average needs only a few probes, and is zero in a quiet fleet.

**Cost.** Among such disks, one must be over twice as bad as the median to be convicted by its probes.

**A case that may be this one.** On a machine at a load average of about 140, the test of 48 real nodes once [sidelined a healthy one](ci-2-the-scale-test-shared-its-processors.md), by the same rule and with a probe of 12.6 ms.
That may have been such a run, or a node that really had less of the processors than the rest, which is sidelined by design. It has no test of its own: sixteen simulated fleets whose nodes all waited at random for 8 to 40 ms gave no verdict in one or two minutes.

**Test.** `idle_disks_whose_reads_are_all_as_often_slow_get_no_verdict` was expected to fail, and now passes on its eight seeds.
