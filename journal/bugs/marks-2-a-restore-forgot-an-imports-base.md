# marks-2: a restore of the monitors forgot the base of an unfinished increment

This broke P71 and P79, and came with the fix of [streams-5](streams-5-a-killed-import.md). Found by an independent tester of that fix.

**How it showed.** The monitors were backed up, `vm@1` was taken, and an increment on it was cut short. After a restore from that backup, `vm` was rightly closed, but it had no snapshot to go back to.
It could only be deleted, though every byte of the base was on the disks. If the backup knew an earlier snapshot, following the advice threw away every write since that one.

**Cause.** The nodes remembered only the base's number, which means nothing to an older catalogue. `--forget-snapshots` did the same harm by deleting a base that the backup knew.

**Fix.** The nodes also remember the base's highest layer and its size. From those the restore makes it again, as `VOLUME@before-import-NUMBER` (`revive_base` in `monitor/src/state/replay.rs`), before any layers can be merged.
The volume stays closed until it is rolled back to that snapshot, and `volume info` gives the command. `--forget-snapshots` spares a base, which cannot have been deleted.

**Tests.** `an_unfinished_increment_can_be_undone_though_the_backup_is_older_than_its_base` and `and_though_the_restore_forgets_every_other_snapshot` were both seen to fail without the fix.

**Cost.** The map and the nodes' disks hold a few more bytes for each increment, within format 7. The base comes back under another name, and dated at the restore.

**What was left.** `--risk-wrong-data` may not know that an import has ended, and left its volume closed for good. Such a volume now opens as `NAME.unchecked-import-NUMBER`.
An order that opens any half-written volume was not built, since it would also open those that are known to be so. The test is `a_volume_whose_import_may_have_ended_unheard_is_set_aside_and_opens`.
