# record-2: a source read what its target had overwritten

**Found by** the independent check of clients' records at 62589170.

**How it showed.** A volume was shared during a migration, while the source's gateway could not hear the monitors. The target's write was acknowledged, and the source then read the old bytes.

**Cause.** Sharing made every target a writer at once (`level_sides`), though the source still had its lease.

**Fix.** In format 9 a target becomes a writer only once every holder has heeded the sharing, or has been ended. Sharing is refused if a target is a domain's, may be stale, or has a write waiting that looks like a copy. In format 8 the leader always refuses it.
Our first fix always refused in format 9 too, which broke programs that follow release 0.3's manual.

**Test.** `a_target_whose_volume_is_shared_writes_once_its_source_has_heard_that_or_lost_its_lease`, and the random histories of `state/review/histories.rs`. The script now also fails if the target's write waits or is refused.
