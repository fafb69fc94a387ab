# mends14-1: An unstarted node strands a current copy

**Found by** [an attempt to break the last fixes of restores](../checks/mends14.md).

**How it showed.** After a restore with one dropped member and one blank disk, all 128 groups waited for a salvage though a current copy was there, in 2 runs of 2. The salvage lost nothing.

**Cause.** The fix of mends10-4 counts a node that joined after the backup, and never started, as a lost disk. It is kept, since the old bug gave wrong answers.

**No safe fix is known, so this bug is open.** Take a second run, in which the newcomer does start, takes writes with the other disk after the third has been dropped, and then loses its disk too.
Its next start formats the new one, and no monitor is there to welcome it. Its inventory then shows a store that has never started, just as here, and the one complete copy is stale.
A mark that only `join` leaves would tell a blank disk apart, but not an image that was taken between the join and the first start, so it would exchange this wait for a wrong answer.

**Test.** `an-unstarted-node-strands-a-current-copy.py` is expected to fail.
