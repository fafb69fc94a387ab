# tools-6: one lost group prevented any restore

**How it showed.** Three disks of twelve were lost together with the monitors' state. One group of 512 had no copy left, and no flag would restore the others.
Nor could a cluster be restored that was waiting for `node salvage`. An independent tester of the operator's tools found it.

**Cause.** An inventory listed only complete copies, and a group without one was an error.

**Fix.** An inventory also lists the groups of which it has an old, damaged or unfinished copy. A group that has only those is restored with stale members, so it waits for a salvage, and `status` lists the best of them first ([restores-1](restores-1-a-salvage-after-a-restore.md)).
A group of which nothing is left is still refused, but the refusal names `--give-up-lost-groups`, with which it goes on empty.

**Tests.** `a_group_that_has_lost_every_copy_costs_a_restore_only_that_group` and `groups_that_were_waiting_for_a_salvage_still_do_after_a_restore` fail without the fix.
Of the tester's scripts, one now passes, and the other gets the refusal that names the flag.

**Cost.** One more field in an inventory, and one more flag.
