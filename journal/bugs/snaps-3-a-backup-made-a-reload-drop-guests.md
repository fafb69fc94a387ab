# snaps-3: a reload dropped idle VMs if a backup had many changes open

**Found by** the independent check of snapshots at 62589170.

**How it showed.** With 16 connections to a snapshot that had 245,760 changed places, a reload disconnected the idle VMs of other volumes.

**Cause.** Each connection's changes were turned into JSON, and whoever had not been saved after 500 ms was dropped.

**Fix.** Saving has no time limit, and the changes go in a binary file of their own.

**Test.** `a_backup_keeps_its_changes_and_nobody_is_dropped_because_saving_takes_long`, which freezes the gateway while it saves.

**Cost.** A reload back to release 0.3 [still turns the changes into JSON](mends2-3-going-back-dropped-a-backup.md), and so pauses guests for longer.
