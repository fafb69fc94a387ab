# mends9-5: a migration after a commit never wrote

**Found by** an independent attempt on the fixes of [fronts2-2](fronts2-2-a-migrated-reader-held-nothing.md).

**How it showed.** A domain migrated with its volume as a backing store, and merged its snapshot into that. After its next migration it waited for an operator, and its next save was refused.

**Cause.** Its arrival as a reader was noted as an attachment, so the monitors took it for a domain that had lost one.

**Fix.** The note says that it only read.

**Test.** `leads/a-migration-after-a-commit-never-writes.py`, which failed in that attempt.
