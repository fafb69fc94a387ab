# snaps-5: a snapshot blamed a sound quorum, and was taken after it had failed

Found by the independent check of snapshots at 62589170.

**How it showed.** Of three snapshots that were ordered together while a write was held up, two failed with "no quorum", and appeared seconds later.

**Cause.** An order that waited behind another snapshot was never overdue, and then had 6.5 s of its own.

**Fix.** The 6.5 s count from the first copy's arrival, whether the order waits or is under way. The refusal is final, as in [snaps-4](snaps-4-a-refused-rollback-was-carried-out.md).

**Test.** `snapshots_that_wait_behind_each_other_all_fail_in_time_and_none_is_taken_later`.
