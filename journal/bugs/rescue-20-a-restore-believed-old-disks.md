# rescue-20: a restore served disks that its own backup proved to be old

**Found by** the independent check of the tools for disasters at 62589170.

**How it showed.** Two nodes were on old images, and the third was forgotten. Every read gave data from before the backup.

**Cause.** A restore erased the marks that the backup had saved.

**Fix.** A disk that is behind its mark keeps that mark, and so is judged old when its node starts. Its copies count only as remnants, so its groups wait for a better disk or a salvage.

**Tests.** `disks_that_are_older_than_the_backup_wait_for_a_salvage`, in the restore's tests.
