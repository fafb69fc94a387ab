# rescue-1: a restore from `backup --outdated` missed changes, and gave a volume another's bytes

Found by the independent check of the tools for disasters at 62589170.

**How it showed.** The monitors came back on an old state, and ran for some seconds before any node. After a restore of that state, a rollback and a resize were undone, and a new volume read all 2,048 blocks of another tenant's.

**Cause.** The old monitors gave out epochs and volume numbers that the true history had used. The restore made only the rewrites whose epochs were later than the backup's.

**Fix.** A leader creates no volume until nodes have vouched for it ([vouching](../vouching.md)). A restore makes the rewrites that the nodes have and the backup lacks, whatever their epochs. That also mends a backup of a restore that was given up.

**Test.** `old_monitors_that_hear_only_a_node_as_old_give_nothing_out_whoever_leads`, and the first three tests of `state/restore/tests/forks.rs`.

**Cost.** Commands about volumes are refused while a new leader hears nodes of fewer than two failure domains.

**What is left.** A volume that release 0.3 created in a fork still has another's number. Delete it after the restore.
