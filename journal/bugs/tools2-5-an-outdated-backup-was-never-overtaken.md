# tools2-5: An outdated backup was never overtaken

**Found by** [the second check of the operator's tools](../checks/tools2.md).

**How it showed.** After a restore of an earlier backup, one from `backup --outdated` was accepted, and all 2,048 blocks of its snapshot read as later writes, in 3 runs of 3.

**Cause.** The fix of rescue-1 caused it. One epoch stood both for what the backup is sure to know and for what it may know, and that fix lowered it.

**Fix.** A restore records both. A backup is overtaken by any restore of another that was not sure to know all that it may.

**Test.** `an-outdated-backup-is-never-overtaken.py`, which showed the bug before the fix.
