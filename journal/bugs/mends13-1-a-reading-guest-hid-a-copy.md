# mends13-1: A reading guest hid a copy

**Found by** [an attempt to break the fixes of copies and sharers](../checks/mends13.md).

**How it showed.** QEMU copied a private volume onto itself while its guest read and the link stalled for 200 ms. 16 MiB of acknowledged writes went back, in 3 runs of 3.

**Cause.** The fix of mends9-3 caused it. The copy's first write had to match one of its source's last 65 reads, and the guest's own pushed that out.

**Fix.** That match is demanded only on shared volumes, for whose sake it was added. A reading guest can still hide a copy there, which counts under k-60.

**Test.** `a-reading-guest-hides-a-copy.py`, which showed the bug before the fix.
