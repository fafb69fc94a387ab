# operator-12, layers-8 and operator-22: a restore undid renames, resizes and a finished upgrade

**How it showed.** After a restore, a name that had passed to another volume opened the retired one (operator-12). A grown volume had its old size
and kept its blocks past that end, so backups missed them and flattening changed a clone (layers-8). And the format went back to the backup's,
so `upgrade status` offered a way back that the disks had closed (operator-22).

**Cause.** The nodes kept only deletions, flattenings and rollbacks for a restore to repeat, and an inventory did not give its disk's format.

**Fix.**

- Each new size, from a resize or a rollback, is a `Rewrite`, and the restore sets it again.
- So is a rename. The nodes do not keep the name, which could be 128 bytes in each checkpoint. The restore calls such a volume
  `OLD-NAME.renamed-NUMBER`, and lists it.
- The restored format is the highest of the backup's and the disks'.

**Tests.** Three in `state/restore.rs`, such as `a_volume_keeps_the_size_that_a_resize_or_a_rollback_last_gave_it`, each of which failed with its part of the fix taken out. The scoreboard's restore after a resize required
the old size, which was the bug. It now requires the new one, and reads what lies past the old end with no second resize.

**Reproducers.** `restore-undoes-renames.sh`: the name serves nothing. `restore-hides-growth.py`: the snapshot, its backup and the clone agree.
`restore-undoes-finish.sh`: the format has not gone back.

**Cost.** A resize or a rename begins an epoch, and counts among the rewrites that the nodes remember.

**Attacked.** By reading only, which found nothing. The changed scenario is stricter than it was: it reads past the old end with no second resize.
