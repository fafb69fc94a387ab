# fronts2-7: after a reload, a guest that zeroed its disk's start could never write again

**Found by** the second independent check of the fronts.

**How it showed.** A QEMU had written a shared volume, and its gateway was reloaded. Its zeroing of the first 32 MiB got `EPERM`, as did every later write.

**Cause.** The reload forgot that the connection had written, so its next write counted as its first.

**Fix.** A connection's rank keeps that. It also keeps the refusal of a copy, which a reload had lifted.

**Test.** The script `a-reload-makes-a-guests-zeroing-look-like-a-copy.py`.
