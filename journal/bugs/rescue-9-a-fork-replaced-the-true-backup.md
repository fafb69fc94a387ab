# rescue-9: `monitor backup` replaced a true backup with one of a fork

Found by the independent check of the tools for disasters at 62589170.

**How it showed.** The regular job saved the state of monitors that had gone back over the only backup that knew of a volume.

**Cause.** Two backups were compared only by their epochs and counts of entries, in which a fork soon overtakes.

**Fix.** No ordinary backup is given until nodes have vouched for the leader ([vouching](../vouching.md)). A backup replaces another only if its stamp of the other's epoch is the same, it has the other's rewrites, and no restore between them began from an earlier state.

**Test.** `a_backup_replaces_only_one_that_it_follows_from`.

**Cost.** After a restore from any backup but the latest, the job must be given another file, or the later backup be moved away.
