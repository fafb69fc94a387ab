# recall-1: small disks forget the latest deletions at a restart

This is what is left of [monitor-R4](monitor-R4-a-small-disk-refused-a-restore.md).

**How it shows.** No disk has room for the whole set of deletions. A backup is made, and then the nodes are restarted, together or in turn, while snapshots are being deleted.
A restore from that backup is then refused, though it may be minutes old, and `--forget-snapshots` gives up every snapshot. The same goes for a second restore from one backup. No wrong data is served.

**Cause.** A node that starts is told the whole set, which has no order. If anything has been deleted meanwhile, it cannot tell that from what it has forgotten, so it counts both as the latest.
Those do not fit the next checkpoint, which therefore drops them and every batch before them.

**Fix.** From format 10 on, the map lists its last 1,024 deletions in order. The difference of two tallies says how many of those a disk has missed, so it notes just those as the latest, and the rest as old.
The other option was to have a disk note a gap for others to fill. That needs new records in the store, and fails if all nodes were stopped together, so it was not built.

**Test.** The store's `it_still_speaks_for_the_latest_after_one_deletion_while_its_node_was_stopped`, which was expected to fail. `it_never_claims_a_deletion_that_it_has_lost` now cuts the power in both formats.

**Cost.** A whole map is up to 1,024 numbers longer. Its steps are unchanged.

**What is left.** A disk still forgets if it misses over 1,024 deletions, or a restore. The [monitors' own backups](../own-backups.md) come after every 512 deletions and after a restore, so the latest of those is recent enough.
