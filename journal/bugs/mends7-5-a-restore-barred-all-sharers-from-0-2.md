# mends7-5: A restore barred all sharers from 0.2

**Found by** [an attempt to break the fixes of restores](../checks/mends7.md).

**How it showed.** Both rightful users of a shared volume were refused after a restore, in 3 runs of 3.

**Cause.** The fix of tools2-8 listed shared volumes too, which the doubt that it stands for spares.

**Fix.** Only private volumes are listed.

**Test.** `a-restore-from-0.2-bars-all-sharers.py`, which showed the bug before the fix.
