# monitor-5, promises-9, promises-11e: healthy nodes were sidelined

**How it showed.** Nodes were sidelined because their links to the monitors were 2 ms slower (monitor-5), under floods of large writes or in a rebuild on weak disks (promises-9),
and when their rack lost its datagrams (promises-11e). A hung disk was reported as a cut (promises-11e too).

**Cause.** The judgement counted lagging, which is the reflex's own output, and the reflex times probes at the leader. Its one excuse was an average of load, which had to be twice the median node's or to have risen by half.
A node whose datagrams are lost is late with all real work, and a whole rack's cut takes longer to prove than a verdict does. And the peers of a node whose disk hangs may hear nothing from it for some tenths of a second, while it answers the leader.

**Fix.** The reflex is as it was. Half of the lagging that makes a verdict must now be [borne out](../../docs/concepts/gray-failure.md#what-it-will-do) by the node's own clock or by its peers', and not be explained by the work that its disk finished meanwhile, in operations or in bytes.
A second of total silence voids what the peers have said. Verdicts are rationed. No cut is proven against a node that is stuck on a probe.

**Tests.** They are in the simulator's `healthy.rs`.

| test | before | after |
| --- | --- | --- |
| `not_for_a_slow_path_to_the_leader`, `not_by_a_leader_that_is_late…` | failed | no verdict, on six kinds of hardware |
| `not_under_large_floods` | verdicts on 4 seeds of 4 | 0 of 12 |
| `not_in_a_rebuild_on_weak_disks` | 3 of 4 | 0 of 12 |
| `not_when_a_rack_loses_its_datagrams` | 6 of 6 | 0 of 6 |
| `a_hung_disk_is_not_reported_as_a_cut` | a cut on 12 of 12 | 0 of 12 |

The overloads of `saturation.rs` were run on 16 seeds each. One had a verdict, on a disk with a queue of 2.5 s: we had taken 2 s for a hang, and had counted its peers' waits between two answers. Both are mended.
On four other kinds of hardware, 71 of 80 sick nodes were caught within 10 s, the same as before.

On real processes, on a busy machine, the scripts for the slow path, the floods and the lost datagrams each ran once, and nobody was sidelined.

**Cost.** Probes' answers and heartbeats have new fields. A node that lags sends 40 pings a second, and up to twice a second starts nothing on its disk until that is empty, for at most 250 ms.
A ninth sick host in one minute waits for its verdict, and lags meanwhile. These are the longest times to a true verdict on fast hardware, over three seeds:

| shape | before | after |
| --- | --- | --- |
| 50 ms slow, reads or writes alone, bandwidth collapse, slow link | 2.0 s | 2.0 s |
| few operations | 5.5 s | 5.9 s |
| short stalls | 2.6 s | 4.0 s |
| some operations, among disks of 5 ms (two seeds) | 2.1 s | 5.3 s |
| starved processor | 1.0 s | 1.4 s |
| lossy link | 10.2 s | 2.3 s |

**Attacked.** In the simulator, one node of twelve and then three were made slow, hung, or slow in one operation of ten, at a light load and on weak disks under a heavy one. Each was sidelined within 3 s, and no other was.
With `isolation off` there are no probes, so we looked there for a hung disk that is reported as a cut. Twelve seeds and three hangs on real processes showed none.
The pause that empties a disk reorders only operations that the store counts as in flight together, which `Io` allows, and the daemon polls it at its deadline. With every node made to pause whenever it could, and a rest of only 20 ms, 200 seeds passed.
