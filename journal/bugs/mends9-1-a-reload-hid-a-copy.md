# mends9-1: a reload hid a copy of a volume onto itself

**Found by** the independent check of the fixes of copies and hand-overs (mends9).

**How it showed.** A copy began before its guest's first write, and the gateway was reloaded. 1 MiB of a confirmed write went back.

**Cause.** The reload dropped the list of copies, and kept that the copy's target had written.

**Fix.** Such a target comes through a reload as a reader, so its copy fails.

**Test.** The script `a-reload-hides-a-copy.py`.
