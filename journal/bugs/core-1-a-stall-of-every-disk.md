# core-1: a stall of every disk sidelined whoever met it first

**This bug is mended.** It broke P60. It was found by an independent tester of faults on real clusters.

**How it showed.** All four disks of a real cluster hung for 3 s, as behind a shared array. In 5 runs of 8 a healthy node was sidelined: "it has lagged for 2.0 s, against the median node's 0.0 s". No data was harmed.

**Cause.** The first node to meet the stall lags, since its controls still answer. The rest do not, since theirs no longer do. Only a node that lags gathers time against it, so it alone seemed to have hung.

**Fix.** While most nodes' probes have been out for half a second, no lag counts, and one that has begun is excused (`health/mod.rs`).

**Tests.** `not_when_all_disks_stall_together` had a verdict on each of its four seeds, and has none. `but_one_that_stays_hung_after_the_rest_is` shows that the excuse ends.

**Cost.** A sick disk is not sidelined for its lags while most others have stalled too. It is still dropped if it lags.
