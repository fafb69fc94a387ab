# mends11-1: a replaced VM that had dropped root was served

**Found by** the independent check of the refusals over TCP (mends11).

**How it showed.** QEMU with `-runas` connected again as another user, and overwrote its successor.

**Cause.** Its user and control group were part of its identity.

**Fix.** A process that can be seen is known by its number alone.

**Test.** The script `a-vm-that-drops-root-…`.
