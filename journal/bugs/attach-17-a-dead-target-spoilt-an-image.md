# attach-17: a dead migration target made a later saved image useless

**Found by** the independent check of attachments at 62589170.

**How it showed.** A migration was cancelled because its target's gateway had died. When the source was later saved, that target became the writer, and the image was refused as changed.

**Cause.** Any end of an owner passed the volume to its target.

**Fix.** From format 9 on only a departure does, and a save ends the domain's targets.

**Test.** `a_save_ends_the_target_of_a_migration_that_failed` in `crates/monitor/tests/quorum/handover.rs`.
