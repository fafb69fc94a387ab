# snaps-1: a migration's target read overwritten bytes while a snapshot was being taken

**Found by** the independent check of snapshots at 62589170.

**How it showed.** The target was the only holder as a snapshot began, and did not hear of it. The source connected and wrote the new layer, and the target went on reading the old one.

**Cause.** Whether a snapshot pauses writes was decided once, from the holders at its start.

**Fix.** The [review](../one-review.md) pauses a pending snapshot whenever its volume has two holders. In format 8 the leader lets the second in only once the first knows of the snapshot.

**Test.** `a_source_writes_no_new_layer_that_its_target_has_yet_to_hear_of` in `crates/monitor/tests/quorum/holders.rs`, and the random histories of `state/review/histories.rs`.
