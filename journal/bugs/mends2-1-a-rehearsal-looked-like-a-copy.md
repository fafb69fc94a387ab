# mends2-1: the reset of an NVMe source spoilt its migration

**Found by** the independent check of the fix for [fronts-3](fronts-3-a-wait-that-the-test-read-missed.md), which caused it.

**How it showed.** A migration's source reset its controller with a write 2 s old. The target was refused, and every write of the migrated guest failed.

**Cause.** The write's rehearsal asked for block status, which a gateway takes as the sign of a VM that is copying its disk.

**Fix.** A rehearsal uses a command of its own, `Survey`, which waits in the same way and is no such sign.

**Test.** `a_survey_is_not_taken_for_a_source_that_copies_its_disk`, and the rehearsal's own test, which allows no block status.
