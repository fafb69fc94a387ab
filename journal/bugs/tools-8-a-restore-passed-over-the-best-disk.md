# tools-8: a restore passed over the only disk that had the last writes

**How it showed.** One node missed some writes. Of the two that had them, one came back blank and the other on a slightly old disk, and then the monitors were restored.
The first node became the member that counts. In the test the group then stalled, and `node salvage` refused the disk that had the writes, so they could not be kept.
By reading, the group would go on with no warning if that disk's node were not one of its homes. An independent tester of the operator's tools gave the lead.

**Cause.** Only complete copies were compared. The laggard's is complete, and that of a disk that has been judged old is not.

**Fix.** An inventory gives the commit point of each copy that is not complete. If one is beyond every complete copy, its node and the best complete one become stale members, and the group waits for `node salvage`, as in [tools-6](tools-6-one-group-prevented-a-restore.md).

**Test.** `a_restore_does_not_go_on_from_a_copy_that_an_old_disk_shows_to_be_behind` fails without the fix.

**Cost.** Such a group needs an operator's word, as it did before the restore.
