# ci-9: a slowdown of every disk counted as proof against a few

CI found it, in `a_node_is_not_slow_for_waiting_behind_its_own_repairs`.

**How it showed.** Every disk of 60 falls to 1 MiB/s, and a rebuild begins. Three healthy nodes were sidelined.

**Cause.** Nearly all the proof against them was their peers' waits, in the first two seconds of the rebuild. Peers still expected an acknowledgement in about a millisecond or less, although the median node's probe already took 8 ms.
So every acknowledgement was overdue, and the nodes that had work ran up accounts while the median node did not. Recent changes to repair and to trials seem only to have moved the test's draw.

**Fix.** A wait counts as proof only beyond the time by which the median node's probe has slowed (`monitor/src/health/mod.rs`). The reflex that makes a node lag is unchanged.

**Test.** The same one, unchanged. The table counts how often an account of proof ran over, with the test's seed and three others.

| design | seed 0 | 1 | 3 | 5 |
| --- | --- | --- | --- | --- |
| before | 1,780, fails | 3 | 284 | 1,594, fails |
| **each wait less the median probe's excess** | 2 | 0 | 20 | 10 |
| a limit of 100 times that excess | 0 | 0 | 21 | 0 |

We did not take the last, because it multiplies any noise in the median by 100.

**Cost.** While the whole fleet is slowed, peers' waits convict a node that is slower still a little later. That was not measured.

**A wrong guess.** We first blamed repair's long slices on narrow disks. Bounding them passed the test, as did undoing any of five other recent rules. But with that bound two of six other seeds failed, against one of six without it.
