# marks-3: a restore made void proofs good again

**How it showed.** After a backup, some forgotten writes were given up with `declare-lost`, and the cluster became clean. When the monitors were later restored, 50 healthy groups of 128 stopped and asked for a salvage.
An independent tester found it while trying to break the fix of recent-2. It is older than that fix.

**Cause.** Giving writes up voids the gateways' proofs by changing a number in the map. A restore took that number back to the backup's, and a gateway's file still held the old proofs.

**Fix.** The nodes remember each such change among the rewrites, and a restore makes it again. Voiding every proof at every restore would have been simpler, but would hide writes that a power cut has really lost.

**Test.** `writes_that_were_given_up_since_the_backup_stay_so` fails without the fix. Both cases of the tester's script now pass.

**Cost.** Each salvage or `declare-lost` uses one of the 4,096 changes that a backup may miss.
