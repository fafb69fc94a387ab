# attach-7: a gateway's reload gave a running domain's volume away

**Found by** the independent check of attachments at 62589170.

**How it showed.** A second domain's start was waiting to be refused as the owner's gateway reloaded. The owner's attachment ended 9 ms later, as "its gateway was silent".

**Cause.** Silence was measured for each lane's latest life, and a life that had yet to renew its lease counted as silent since the election.

**Fix.** The leader keeps one time for each gateway, over all its lanes and lives, and a request to boot counts too.

**Test.** `a_gateway_that_has_just_restarted_is_not_taken_for_silent` in `crates/monitor/tests/quorum/holders.rs`.
