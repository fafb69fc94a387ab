# The repair of a last copy stopped for minutes

**How it showed.** Two members of a group of 2 GiB died, on disks of 0.5 ms, at 20,000 requests a second. Copying stood at zero for tens of seconds, one substitute after another
was given up, and the group's writes still hung when the run was ended.

**Causes.** There were two, and each fed the other.

- While a node had a queue, pieces for such a group did not wait for the pacer, but were still charged to it. Their pauses added up, and the node slept them off once the queue had gone.
- The primary named a learner that had copied nothing for 2 s, even if it was the primary itself that had not answered. The monitor then recruited another, which began from nothing.

**Fix.** Repair for a group on one copy never waits for the pacer, or for a share among floods. A piece that did not wait leaves its own pause and no more. The throttle on floods had the same kind of debt, run up by
quiet tenants' writes, and now has the same bound. The time that a learner waits for a source does not count against it. [last-copy](../last-copy.md) has the options and the runs.

**Tests.** They are in the simulator's `last_copy`, and each fails without its own fix.

| test | without the fix |
| --- | --- |
| `a_group_on_one_copy_is_not_braked_for_tenants_who_are_late` | 17.6 s, against 0.5 s |
| `other_repair_does_not_stop_to_make_up_for_the_haste_of_a_second_copy` | a second passes with nothing copied |
| `a_learner_is_kept_while_its_only_source_reads_nothing`, and `…while_it_waits_for_a_backup_whose_disk_hangs` | it is given up |
| the throttle's `writes_that_did_not_wait_put_off_the_next_by_one_gap_at_most` | a thousand gaps add up |

`a_learner_that_is_stuck_or_dead_is_replaced_though_its_source_is_slow` passes before and after. It has a learner die, pause, hang its disk, or lose its questions, its answers or its acknowledgements.

**Cost.** On simulated disks of 20 MiB/s, the p99 of reads during such a repair rose from 3.5 to 4.7 ms, and the longest from 4 to 20 ms. At 200 MiB/s nothing changed. An acknowledgement is one byte longer.

**An attempt to break it,** by reading only, found no debt that is still unbounded. A learner is excused only for the time between two of its own acknowledgements,
so one that falls silent gains nothing until it speaks again.
