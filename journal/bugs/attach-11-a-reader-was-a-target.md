# attach-11: of two domains that read one volume, only the first could migrate

**Found by** the independent check of attachments at 62589170.

**How it showed.** The second migration was refused as "attached to domain".

**Cause.** An arriving read-only disk became a migration's target, only so that it could be open on both sides. That target stood until its domain ended.

**Fix.** From format 9 on such a disk gets no attachment. A record lets its gateway serve the bare name beside the holder, for reading only (`state/readers.rs`).

**Test.** `domains_that_only_read_a_volume_migrate_beside_its_holder_and_never_write` in `crates/monitor/tests/quorum/handover.rs`.
