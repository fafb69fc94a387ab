# core2-1: a zeroed block got its old bytes back

**Found by** the independent check of the core at 26b0c632. The fix of [mends1-2](mends1-2-trims-beside-masks-freed-nothing.md) had caused it, and no release has it.

**How it showed.** A write of zeroes was acknowledged while a snapshot was taken or deleted, and moments later the block had its earlier bytes.

**Cause.** A primary remembered which trimmed layers had had nothing beneath them, and later freed their masks. By then a lower layer could have appeared.

**Fix.** That memory and the later freeing are gone. The trim itself now covers the rest of its segment, in the one entry for which the layers have just been looked at.

**Tests.** `thin::a_mask_stays_though_…`, in the simulator, failed before the fix.
