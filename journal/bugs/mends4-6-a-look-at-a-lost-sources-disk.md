# mends4-6: a look at a lost source's disk freed its target

**Found by** the independent check [mends4](../checks/mends4.md).

**How it showed.** A stale write waited at a target, and the source was lost. `qemu-img info` on the source's token then let that write land.

**Cause.** The lane forgot the loss when it let the volume go, and took the tool's goodbye for the source's.

**Fix.** A close frees a target only on a lane that has had the volume since before the target was attached, and has seen no write since. See [source-lets-go](../source-lets-go.md#a-close-is-no-proof).

**Test.** `a_look_at_a_dead_sources_disk_frees_no_target`.
