# A guest that had migrated twice could lose its volume to its old self

**How it showed.** Seed 62500100041 reported a replaced VM's write. A guest migrated from A to B, and on to C before it had written. C wrote. B's QEMU was then resumed by mistake, and its write took the volume from C.

**Cause.** A's departure was heard after C's arrival, so B and C were both still targets. A target's first write ended only the owner's attachment, and there was none.

**Fix.** It now ends every earlier target too.

**Test.** One failed before. Since a target's write no longer takes a volume, it is `a_target_that_passed_its_guest_on_without_writing_is_ended_by_its_departure`. Other changes have redrawn the seed, so it was not replayed with the fix.

**Cost.** If a dead hypervisor has left a target behind, the next hand-over bars its gateway from the name, as for any VM that may still run.
