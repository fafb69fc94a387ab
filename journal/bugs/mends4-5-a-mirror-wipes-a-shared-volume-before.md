# mends4-5: a mirror wiped a shared volume before `upgrade finish`

**Found by** the independent check [mends4](../checks/mends4.md).

**How it showed.** Every daemon was new, the ends used two gateways, and all 64 MiB were zeroed.

**Cause.** Format 8 has no message that asks whether the volume is open elsewhere, and the lane took that for a no.

**Fix.** In format 8 it refuses.

**Test.** The script `a-mirror-wipes-a-shared-volume-of-0.3-before-finish.py`.

**Cost.** Until `upgrade finish`, QEMU cannot begin by zeroing the first 32 MiB of a shared volume, even if it is alone.
