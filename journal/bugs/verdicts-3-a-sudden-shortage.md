# verdicts-3: a sudden shortage of processors has healthy nodes marked down

It was found by a reviewer who ran the test of [ci-2](ci-2-the-scale-test-shared-its-processors.md) on other seeds.

**How it showed.** In the simulator, all 24 nodes begin at the same moment to wait up to a second for each turn of 20 ms. Some 400 ms later, a healthy node was marked down because "it does not answer".
No node is sidelined. A shortage that builds up over a few seconds has no such effect (`under_load_only_the_dead_get_a_verdict`).

**Cause.** The leader is patient with a starved fleet, but knew it for one only from breaks in heartbeats that had ended, and a break is at least 400 ms long (`leader/liveness.rs`).
Until then an accused node had as little as 170 ms to answer, and looked like one that has been paused.

**Fix.** A node is overdue once its heartbeat is 60 ms late, or it has owed the answer to an inquiry for as long. The roll call before a verdict sends such inquiries. While as many nodes are overdue as would make the fleet starved, or have just been, an accused node has 1.5 s.
A node that has been silent for a second does not count, nor does one whose link has closed. Counting only those that are overdue at that very moment still failed on one seed of 32.

| nodes | seeds | with a node marked down, before | after |
| --- | --- | --- | --- |
| 24 | 64 | 27 | 0 |
| 12 | 32 | 17 | 1 |
| 6 | 32 | 27 | 21 |

**Tests.** `a_sudden_shortage_gets_nobody_marked_down` was expected to fail, and now passes. `a_lost_rack_does_not_pass_for_a_shortage` and `nodes_that_stop_all_over_pass_for_one_only_for_a_second` bound the cost.

**Cost.** If six nodes or more, and a tenth of the fleet, fall silent together in three failure domains or more, they are marked down after 1.0 s, where it took 0.36 s. A lost rack of eight took 0.4 s, and still does, provided that racks are the failure domains.

**Small fleets.** That fix needed six overdue nodes. A third of the fleet is now enough, if they are in three failure domains. That alone left 3 seeds of 96 among six nodes, and calling a node overdue after 40 or 25 ms did not save the one that we tried.
Their traces showed nodes that were as starved as the accused, but had not been asked anything. So a probe that spends 60 ms outside the node's own timing counts too. None of 96 seeds then failed, among six nodes or twelve.
`nor_in_a_small_fleet` was expected to fail, and now passes. The cost above now falls on a small fleet too, if a third of it stops together in three domains.
