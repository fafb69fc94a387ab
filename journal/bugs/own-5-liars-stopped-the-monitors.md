# own-3 and own-5: one honest node could not stop old monitors, and two liars could stop good ones

This covers the first half of each.

**How it showed.** By reading. When every monitor had gone back past a change that one node had seen, they outvoted it and went on. Two nodes that merely claimed to be
ahead stopped monitors that were well.

**Cause.** A claim could not be checked, so the leader counted claims.

**Fix.** Each check-in carries the monitors' [signature](trust-1-a-node-could-forge-the-map.md) of the latest epoch that the node has seen, which also names the last
incarnation and the last volume's number. One that is genuine and ahead of the state stops the leader. A bare claim only has its sender ignored. The counting is deleted.
A node writes the signature to its journal ahead of the first change that it makes under that map, so the proof survives a restart. Making a volume now begins an
epoch, so that there is a signature for it. Monitors that have come back empty have a new key, so bare claims still stopped those that had no groups, until [that rule went too](own-3-each-epoch-has-a-stamp.md).

**Tests.** In the simulator's `monitors`: `one_node_that_proves_a_later_map_stops_them…` and `nor_do_two_even_if…`. They replace two tests of the counting.

**Cost.** One record of about 130 bytes for each epoch in which a disk is written, within a write that happens anyway. A volume's first request may wait for one more map.
If the whole cluster is put back from copies that were not made at one moment, one node that is ahead now stops the monitors.

**Attacked.** If every node that knew better was out of touch until the old monitors had made as many epochs again, nothing told. Two stories showed that,
and it is [mended](trust2-1-old-monitors-overtook-the-proof.md). The two replaced tests were read: the one that now asserts the opposite asserted the bug, and
what it guarded is held by `one_node_that_proves…`. The sabotage patch `outdated-monitors-stop` was applied, and its story fails.
