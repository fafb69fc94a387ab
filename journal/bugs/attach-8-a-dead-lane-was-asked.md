# attach-8: a target waited for a source that had closed

**Found by** the independent check of attachments at 62589170.

**How it showed.** The source's gateway had been reloaded at some time before the migration. The source closed the volume, and the target's first write still waited.

**Cause.** The ended life stayed a holder on its old lane, and the leader waited for its answer as a source.

**Fix.** The [review](../one-review.md) releases it. In format 8 the leader ends it when a write waits.

**Test.** The random histories of `state/review/histories.rs`, by the rule that no gateway holds a volume twice.
