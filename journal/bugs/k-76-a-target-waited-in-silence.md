# k-76: a target's write waited for an operator in silence

**Found by** a reading of the manual at 62589170.

**How it showed.** A first trim, or a write whose source had lost its connection, waited while `status` said "Healthy".

**Cause.** Only the leader knew of the wait, and told nobody.

**Fix.** `status` names each write that has waited at a door for two seconds, and the command that frees it. The cluster then counts as degraded.

**Test.** `a_domains_target_waits_whatever_it_says_until_its_source_has_departed` and `a_source_that_was_away_when_its_target_was_attached_has_not_let_go` in `crates/monitor/tests/quorum/handover.rs`.
