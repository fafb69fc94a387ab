# leads-18, k-101: a guest that was migrated twice without writing waited for good

**Found by** the independent check of leads at 62589170.

**How it showed.** Both earlier holders were detached, oldest first. The last stayed a target, its write hung, and `status` said "Healthy". A later check found that after a chain from A to B, C and back to B, C could still take the volume.

**Cause.** A detach passed the volume on only from an owner to a single target. At the first there were two targets, and at the second no owner.

**Fix.** From format 9 on, the targets of a source that has let go become candidates, and the detach of the earliest passes the volume on. The detach of a later one does not, since the earlier may be left from a failure. No target takes the volume by writing.

**Test.** `of_a_chain_of_targets_only_the_last_gets_the_volume_by_the_others_detaches` in `crates/monitor/tests/quorum/handover.rs`, which tries every order.
