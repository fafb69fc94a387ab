# attach-3, steps-3: a migrated guest never wrote again if its volume had changed lanes

**Found by** the independent check of attachments at 62589170, and separately that of upgrades and reloads.

**How it showed.** The target's gateway was reloaded during a migration. The guest's first write then hung for good, or the guest was disconnected, while `status` said "Healthy".

**Cause.** The ended life stayed a holder on its old lane, and was taken for the migration's successor. Its rival was the live lane, so nobody stepped forward.

**Fix.** The [review](../one-review.md) after each command releases an ended life once its gateway holds the volume again. In format 8 the leader ends that life before a hand-over, or when a write waits.

**Test.** `a_target_that_has_changed_lanes_writes_once_its_source_is_detached` in `crates/monitor/tests/quorum/holders.rs`, and the random histories of `state/review/histories.rs`.

**Cost.** In format 8, a hand-over waits until five seconds after such a reload.
