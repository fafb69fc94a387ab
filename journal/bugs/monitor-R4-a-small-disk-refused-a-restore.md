# monitor-R4: one small disk had a restore refused

**How it showed.** Each node keeps [the set of all deletions](operator-11-restores-that-failed.md). If one disk was too small for it, a restore was refused, though the other disks knew everything
or the backup was a minute old. A restore also held every inventory's set at once, which is 1.6 GB for a thousand nodes and 100,000 runs.

**Cause.** A disk said only that it had forgotten some deletions, and not which.

**Fix.** A map's *tally* is how many numbers it has deleted, beneath how many times it has been restored (`map/src/tally.rs`). An epoch would not do, since a node that starts cannot tell in which epoch the last deletion was made.

- A disk notes the tally after each step's deletions, and before it acts on them.
- A checkpoint that lacks room for them all keeps the latest, and the tally that those follow (`store/src/deletions.rs`). A checkpoint that was damaged vouches for none.
- A restore begins at the backup's tally, and goes on through each disk that joins up with what is known. It is refused only if that leaves a gap before some disk's tally.
- The inventories' sets are joined as the files are read.

Only numbers that a map has deleted are ever in a set, so no live snapshot is deleted.

**Tests.** `the_backup_or_another_disk_speaks_for_one_that_has_forgotten` tries 4,000 combinations of a backup and three disks, and checks both the refusals and which snapshots are left. It fails under the old rule.
The store's `meanwhile_it_keeps_the_latest_and_says_how_far_back_they_go` takes the place of the expected failure, `they_fit_a_disk_of_any_size`, which asked for 900 KB to be kept in 120 KiB. The finding came from reading, and has no reproducer.

**Cost.** The store has three new kinds of note, and an inventory has a new field. The map, the state and backups are unchanged. A step that deletes something costs each node a pass over the set's runs.
A checkpoint may write as much again as the set, within the same room, and a node keeps up to 256 batches of about 1,024 runs in memory.

**The limit.** If *every* disk is too small for the whole set, the backup must be recent. The smallest disk keeps some 35,000 scattered deletions. A disk that is too small also begins afresh if something was deleted while its node was stopped,
since it cannot tell that from what it has forgotten. A backup that is older than every disk's memory is refused, as is one from before the last 4,096 rollbacks, and the refusal names a later backup and `--forget-snapshots`.

**Attacked.** In `it_never_claims_a_deletion_that_it_has_lost`, the smallest disk loses power at random among its writes, misses steps, and follows restores. In 60 runs it never claimed a deletion that it lacked, nor had one that the map lacked.
The test keeps six of them, and fails if a checkpoint's notes are written in the other order. Damaged checkpoints, old disks and the joining of tallies across two restores were only read, and nothing was found.
The limit above can still refuse a new backup, so it is listed as [recall-1](recall-1-small-disks-forget-at-a-restart.md).
