# node-6 and own-7: what the stricter brake costs

Repair's brake lost its quick start, and now goes by a low estimate of the usual p99. It was attacked for a repair that never ends, or a group that waits long on one copy.
The figures are simulated, on nine nodes, with the scheduler from before the change and from after it.

| case | before | after |
| --- | --- | --- |
| A rebuild of 120 MiB on usual disks, beside 200 or 2,000 requests a second | 0.9 to 1.3 s | 3.6 to 4.4 s |
| The same on slow disks, beside 200 | 7 s | 17 s |
| Two nodes die: until no group is on one copy | 0.4 s | 0.4 s |
| The same: until all are clean | 2.5 to 3.3 s | 8 to 11 s |
| A rebuild of 1 GiB beside tenants that only read, with nodes 0.5 ms apart | 155 to 172 s | 154 to 185 s |

Every repair ended. In the last case it is slow although tenants feel nothing, and was so before. A piece's round trip is compared with a read's time within one node, which is the likely cause.

**Changed tests.** `a_node_that_returns_after_forty_seconds…` now allows 4.8 s where it allowed 2.8 s, and the pacer's test of a node without tenants takes 4,000 pieces where it took 1,000.
Both were weaker, and [have their old limits again](own-7-the-floor-crept-up.md). The limit of `a_flood_that_is_over…` went from 2 to 1.8, which is stricter. The tests of the estimate's `level` went with it.
