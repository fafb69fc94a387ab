# mends15-4: a lost reader still stops a migrated sharer

**This bug is open.** The independent check mends15 found it.

**How it shows.** As mends13-2, for a domain that last connected before `volume share` or `upgrade finish`.

**Cause.** The monitors have not heard which client that domain is.

**Fix to try.** Tell them when the volume is shared, and when the format rises.

**Test.** `leads/a-lost-backup-still-stops-a-migrated-sharer.py` is expected to fail.
