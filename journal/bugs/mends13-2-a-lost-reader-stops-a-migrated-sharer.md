# mends13-2: A lost reader stops a migrated sharer

**Found by** [an attempt to break the fixes of copies and sharers](../checks/mends13.md).

**How it showed.** A tool that only read was lost in a gateway's restart. After the next migration, a rightful sharer's writes waited, in 3 runs of 3.

**Cause.** The fix of mends11-4 cannot tell that tool from a replaced domain. It is kept, since the old bug lost data.

**Fix.** None has been tried. **This bug is open.**

**Test.** `a-lost-backup-stops-a-migrated-sharer.py` is expected to fail.
