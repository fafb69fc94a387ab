# recall-1: small disks forget the latest deletions at a restart

This is what is left of [monitor-R4](monitor-R4-a-small-disk-refused-a-restore.md), and it is open.

**How it shows.** No disk has room for the whole set of deletions. A backup is made, and then the nodes are restarted, together or in turn, while snapshots are being deleted.
A restore from that backup is then refused, though it may be minutes old, and `--forget-snapshots` gives up every snapshot. The same goes for a second restore from one backup. No wrong data is served.

**Cause.** A node that starts is told the whole set, which has no order. If anything has been deleted meanwhile, it cannot tell that from what it has forgotten, so it counts both as the latest.
Those do not fit the next checkpoint, which therefore drops them and every batch before them.

**Test.** The store's `it_still_speaks_for_the_latest_after_one_deletion_while_its_node_was_stopped` is expected to fail.

**No fix has been tried.** A disk could keep its earlier batches and note the gap, which another disk would fill unless all were stopped at once. To close that case too, the map would have to list its latest deletions in order.
