# handover-1: a migrated guest could be refused its disk for good

**Found by** a reading of the hand-over while it was being redesigned.

**How it showed.** A backup read the bare name on the source's gateway while the target's write waited, and the target was refused. So it was if the source's lane gave the volume back and opened it again.

**Cause.** Any client's request for block status counted as the source's copy. And any change in the number of the lane's last write counted as a write, though it falls to zero with each new opening.

**Fix.** Beside an attachment, only that attachment's clients speak for the source. Only a rise in the number counts.

**Test.** `a_backup_beside_the_source_is_not_taken_for_a_copy_to_its_target` in `crates/ballast/tests/guests/attachments.rs`, and `a_source_that_has_only_reconnected…` in `crates/monitor/tests/quorum/handover.rs`.
