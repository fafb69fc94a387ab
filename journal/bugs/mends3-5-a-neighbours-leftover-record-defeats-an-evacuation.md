# mends3-5: a neighbour's leftover record defeated an evacuation

**Found by** an [independent attempt on the Cinder driver](../checks/mends3.md).

**How it showed.** A neighbour had migrated away, and the deletion of its record was lost. The host's only instance was then evacuated, and later overwrote its successor's block.

**Cause.** The leftover record counted as a user of the host's connection.

**Fix.** It cannot be told from a migration that is under way. So an evacuation or a forced detach is refused if every instance that stays has a newer record elsewhere, and the refusal names those records. Plain detaches and the ends of live migrations go on as before.

**Test.** `field/a-neighbours-leftover-record-defeats-an-evacuation.py`, which failed before the fix. It now also follows the refusal's advice, and demands that the evacuation then holds.

**Cost.** A cold migration makes the same calls as an evacuation, so it is refused while the last neighbour is in a live migration.

**What is left.** If a neighbour really stays, the evacuated instance can write through their one connection until that has gone too. The gateway sees one NVMe host, and cannot tell whose write it gets. To cut the host off would take the disk from a running neighbour at every cold migration. To refuse would stop both evacuations, each for the other's sake. The same script shows that with `stays`, as mends3-5b.
