# fronts2-9: a replaced domain wrote its shared volume once it had been migrated

**Found by** the [independent check of clients and connectors](../checks/fronts2.md) at 26b0c632.

**How it showed.** The old domain was refused on its own gateway, and was then migrated. Its waiting write landed on its successor's block.

**Cause.** An arrival on a shared volume met no check, and its QEMU was a new client.

**Fix.** The monitors know where an earlier instance of a domain may still run. While that gateway has a refused client of the volume, no instance may arrive anywhere else.

**Test.** `leads/a-replaced-sharer-writes-once-it-is-migrated.py`, which failed in that check.

**Cost.** The successor cannot migrate either, until the old instance has ended, its machine has booted, or `volume forget-guests` has been run. Instances that began before format 9 are not known.
