# mends14-1: An unstarted node strands a current copy

**Found by** [an attempt to break the last fixes of restores](../checks/mends14.md).

**How it showed.** After a restore with one dropped member and one blank disk, all 128 groups waited for a salvage though a current copy was there, in 2 runs of 2. The salvage lost nothing.

**Cause.** The fix of mends10-4 counts a node that joined after the backup, and never started, as a lost disk. It is kept, since the old bug gave wrong answers.

**Fix.** None has been tried. **This bug is open.**

**Test.** `an-unstarted-node-strands-a-current-copy.py` is expected to fail.
