# mends15-4: a lost reader still stopped a migrated sharer

**Found by** the [independent check mends15](../checks/mends15.md).

**How it showed.** As mends13-2, for a domain that had last connected before `volume share` or `upgrade finish`.

**Cause.** A gateway said which client a domain is only as that client connected.

**Fix.** Once a second it also names the sharers that it has yet to name. So such a domain is now held when a later instance starts, too.

**Test.** `leads/a-lost-backup-still-stops-a-migrated-sharer.py`, which failed before.

**Cost.** Each sharing domain takes one command of the monitors after a reload. A gateway that cannot see its clients' processes cannot name them, and there the target still waits for `volume confirm`.

**What is left** is that wait, mends15-4b. The script above showed it in its one run on d91fd54d with the source's gateway in a PID namespace of its own.
`a_replaced_reader_stops_no_migration_of_an_instance_that_its_gateway_cannot_name` is expected to fail. It plays only the monitors, with a gateway that names no domain.
