# mends13-2: A lost reader stops a migrated sharer

**Found by** [an attempt to break the fixes of copies and sharers](../checks/mends13.md).

**How it showed.** A tool that only read was lost in a gateway's restart. After the next migration, a rightful sharer's writes waited, in 3 runs of 3.

**Cause.** The fix of mends11-4 could not tell that tool from a replaced domain.

**Fix.** The gateway [says which client each domain is](../own-doors.md), and only that client's replacement counts against its departure.

**Test.** `a-lost-backup-stops-a-migrated-sharer.py`, which failed before the fix.
