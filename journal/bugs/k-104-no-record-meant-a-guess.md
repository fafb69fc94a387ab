# k-104: without libvirt's record, a hand-over was guessed

**Found by** a reading of the journal at 62589170.

**How it showed.** If the hook could not read libvirt's record, or its witness was killed, a copy of the disk could take the volume as in [k-3](k-3-a-copier-beat-an-idle-source.md).

**Cause.** A missing record passed for an ordinary arrival, and a missing witness left the decision to a timer.

**Fix.** A domain's target [waits for its source's departure](../source-lets-go.md), with a witness or without. The hook refuses an arrival whose record it cannot read.

**Test.** `a_start_just_after_a_migration_that_failed_early_is_never_taken_for_its_target` in `crates/ballast/tests/guests/libvirt_migration.rs`. Only libvirt 9.0 was run.
