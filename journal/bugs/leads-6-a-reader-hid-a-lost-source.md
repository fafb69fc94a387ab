# leads-6: a reader that left hid a source's lost connection

**Found by** the independent check of leads at 62589170.

**How it showed.** The source's connection was reset, and a reader then left its gateway. A stale copy that waited at the target landed.

**Cause.** Any client that left cleared the lane's one flag for a lost client, and the leader took the lane's detach for the source's consent.

**Fix.** A lane counts the source as lost unless a client that can be the source has itself closed the volume (`gateway/src/source.rs`). From format 9 on, the detach of a lane that never heard of the target counts as a loss too.

**Test.** `neither_a_sources_death_nor_a_reader_that_leaves_afterwards_frees_its_target` in `crates/ballast/tests/guests/attachments.rs`.
