# core-2: a slow disk passed its probation on a starved fleet

**This bug is mended.** It broke P12. It was found by an independent tester of faults on real clusters.

**How it showed.** A cluster shared two cores with ten busy loops. A disk that was always 50 ms slow was sidelined, and readmitted 98 s later. In another run it was sidelined again in the same second. No data was harmed.

**Cause.** A probation ended once nothing had been proved against the node for long enough. On a starved fleet lags are excused, and trials of the disk prove nothing while many seem slow ([verdicts-1](verdicts-1-starved-hosts-passed-for-slow-disks.md)), or once the median has risen.

**Fix.** Less is needed to keep a node out than to put it out. A probation does not end while the node's latest report shows no quick operation (`health/trials.rs`). Quick is measured by what the median node's probe takes when all is well, which a shortage raises only slowly. That alone caused [hosts-1](hosts-1-a-healed-node-among-slower-disks.md).

**Test.** `a_slow_disk_does_not_pass_its_probation_among_starved_hosts` fails without the fix. It also shows that the disk returns once it has healed, though the shortage goes on.

**Cost.** A node whose disk has healed stays out for as long as it is too short of processors to see one quick read and one quick append.
