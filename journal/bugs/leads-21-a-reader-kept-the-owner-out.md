# leads-21, attach-20: a reader kept a volume's owner out

**Found by** the independent check of leads at 62589170, and that of attachments.

**How it showed.** Somebody read the bare name on another gateway while the owner's restarted. The owner was refused for as long as the reader stayed, or on a migration's target for as long as the target did.

**Cause.** The reader's lane became a full holder with the lease, and so a rival of the owner.

**Fix.** From format 9 on, an owner that finds only other gateways in its way takes the volume as a migration's successor does. The readers are cut off, and the owner is served once their lane has let go or has been ended.

**Test.** `an_owner_that_returns_displaces_a_reader_and_waits_until_that_has_let_go` in `crates/monitor/tests/quorum/holders.rs`.

**Cost.** Such a reader is disconnected and barred, and a target on its gateway has to reconnect.
