# tools2-3: A restore gave a reader another snapshot

**Found by** [the second check of the operator's tools](../checks/tools2.md).

**How it showed.** A client read half of a snapshot, and reconnected after a restore. The name had been taken again, and it read on with no error, in 3 runs of 3.

**Cause.** A restore doubts the names of volumes only.

**Fix.** [The same register](../register.md) says which snapshot each lost reader had.

**Test.** `a-restore-gives-a-reader-another-snapshot.py`, in both its cases. Each showed the bug before the fix.
