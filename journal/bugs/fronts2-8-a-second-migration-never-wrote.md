# fronts2-8: a migration that followed a cancelled one left its guest unable to write

**Found by** the [independent check of clients and connectors](../checks/fronts2.md) at 26b0c632.

**How it showed.** A migration was cancelled, and then succeeded with `--p2p`. The guest's writes waited for `volume confirm`.

**Cause.** libvirt 9.0's record then has no job when the source stops, so the hook reported no departure.

**Fix.** The hook also reads the reason that libvirt has just put in the domain's log. A paused domain with no job was not taken for proof, since a failed migration can leave one too.

**Test.** `leads/a-migration-after-a-cancelled-one-never-writes.py`, which failed in that check.
