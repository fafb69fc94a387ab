# record-4, snaps-6: a source that connected after its target never wrote again

**Found by** the independent check of clients' records at 62589170, and separately that of snapshots.

**How it showed.** Both ends of a migration used one gateway, and the target opened the volume first, as after a reload. The source's writes hung, even once the target was detached.

**Cause.** The lane was recorded as standing beside another holder. Only a release or a change of role let a lane step forward, and neither followed.

**Fix.** The [review](../one-review.md) follows every command. In format 8 the leader attaches the owner again, which has the same effect.

**Test.** `a_source_that_connects_after_its_target_on_one_gateway_writes` in `crates/monitor/tests/quorum/holders.rs`, and the random histories of `state/review/histories.rs`.
