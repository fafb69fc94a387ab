# tools2-1: a restore served a copy that its own backup knew to be stale

Found by the second independent check of the operator's tools.

**How it showed.** A node was dropped, and the other two members came back blank. After a restore, all 8 reads gave overwritten data, and the cluster was "healthy".

**Cause.** A dropped member's copy stays complete, and the restore took the furthest complete copy for current.

**Fix.** The group waits for a salvage if no complete copy was a sound member's in the backup, or has been written in a later interval (`state/restore/hindsight.rs`).
A backup from before the drop cannot know of it. So a lone copy also waits if two of the group's other nodes have lost their disks since.

**Test.** `a_copy_that_the_backup_knows_to_have_been_dropped_waits_for_a_salvage`, which was not seen to fail for this reason, and `so_does_one_that_two_disks_which_are_now_blank_may_have_dropped_since`, which was.

**Cost.** A lone survivor that is current needs a salvage too, which then loses nothing.
