# mends7-4: A restore let a replaced NVMe host in

**Found by** [an attempt to break the fixes of restores](../checks/mends7.md).

**How it showed.** A host whose successor had connected before it was found lost was let in after a restore, and the successor was refused, in 3 runs of 3.

**Cause.** That of mends7-1.

**Fix.** The same.

**Test.** `a-restore-lets-a-replaced-nvme-host-in.py`, which showed the bug before the fix.
