# mends10-4: a restore served a copy that later nodes had dropped

Found by an independent attempt to break the fix of [tools2-1](tools2-1-a-restore-served-a-dropped-copy.md), which had missed it.

**How it showed.** Two nodes joined after the backup, went on without a third, and came back blank. After a restore, 4 of 32 reads were stale.

**Cause.** The restore looked only at the nodes that the group had in the backup.

**Fix.** A lone copy waits for a salvage if any two nodes have lost their disks. One that the backup does not know counts if it has blank or old copies, or none.

**Test.** `even_if_those_two_have_joined_since_the_backup`.

**What is left.** An old image that is later than the backup, and that no monitor has judged, looks current.
