# attach-1: a failed migration's target took the volume

**Found by** the independent check of attachments at 62589170.

**How it showed.** virsh lost its connection as the target answered the last step, so libvirt resumed the source while the target ran too. The source synced five files, and the target's first write then put its old directory back.

**Cause.** A write that the target's machine knew to be a guest's was let through with no word from the source.

**Fix.** A target gets the volume [only by an act of its source or an operator](../source-lets-go.md). A domain's source that ends without departing frees nobody.

**Test.** `a_domains_target_waits_whatever_it_says_until_its_source_has_departed` and `a_source_that_is_shut_down_frees_no_target…` in `crates/monitor/tests/quorum/handover.rs`. The simulator's migrations now also fail with both sides running.

**Cost.** Writes wait for the source's release, in a post-copy migration too, and for `volume confirm` if its gateway is dead.
