# attach-12: detaching a dead source let a waiting mirror zero the volume

**Found by** the independent check of attachments at 62589170.

**How it showed.** A mirror's first zeroes waited at the target. The source's QEMU died and was detached, the zeroes landed, and 32 of 64 MiB were gone.

**Cause.** A detach meant both that a VM had ended and that it had migrated.

**Fix.** The gateway tells an NBD client's goodbye from its death. The leader refuses the detach of a source that has not closed the volume, while zeroes or a large write wait at its target. If the source is still connected, it refuses only for 1 MiB of zeroes or more.

**Test.** `a_source_that_has_died_is_not_detached_while_a_copy_may_wait_at_its_target` in `crates/monitor/tests/quorum/handover.rs`.

**Cost.** A script that kills the source of a completed migration may have to run `attach --force`.
