# mends15-4: a lost reader still stopped a migrated sharer

**Found by** the [independent check mends15](../checks/mends15.md).

**How it showed.** As mends13-2, for a domain that had last connected before `volume share` or `upgrade finish`.

**Cause.** A gateway said which client a domain is only as that client connected.

**Fix.** Once a second it also names the sharers that it has yet to name. So such a domain is now held when a later instance starts, too.

**Test.** `leads/a-lost-backup-still-stops-a-migrated-sharer.py`, which failed before.

**Cost.** Each sharing domain takes one command of the monitors after a reload. A gateway that cannot see its clients' processes cannot name them, and there the target still waits for `volume confirm`.
