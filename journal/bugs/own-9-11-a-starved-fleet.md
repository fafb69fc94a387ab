# own-9, own-11: the leader made a fleet that was short of processors go backwards

**own-9 is mended. own-11 is narrowed, and still open.**

**How it showed.** With 1,500 nodes on one machine, a cold start fell from 60,986 active groups to about 36,000 (own-11), and a load of 10,000 requests a second ended in waits of 20 s (own-9).
A quarter of that shape on two cores had 499 verdicts of down, 8 sidelinings and 7,925 changes of groups that made no progress, and was not serving after 120 s.

**Cause.** Each of those begins new intervals, and so makes more of the work that made the nodes late. The leader learnt patience from false alarms, but only up to 1.5 s, and a storm needed complaints that it had not yet read.

**Fix.** Heartbeats that stop and resume all over the fleet show that it is [starved](../../docs/internals/monitor.md), and that is presumed while thousands of groups are peering and heartbeats are not yet steady.
The leader then changes little. A full leader that is late with only some links is dealt with by [proof and rationing](monitor-5-a-verdict-needs-a-second-opinion.md).

**Tests.** In the simulator's `starved.rs` each node waits up to 3 s for each slice of a processor. Both tests fail without the fix.

| | before | after |
| --- | --- | --- |
| `a_cold_start_goes_only_forwards`, of 8,192 groups | 144 verdicts; 7,374 active, and then 5,641 | none; all active in 11 s, and never under 8,020 afterwards |
| `under_load_only_the_dead_get_a_verdict` | 260 verdicts; waits of 29 s | none; 10 s |

On real processes, the quarter on two cores then served in about 35 s, with no verdict and no fall. An eighth on two cores that other work was also using had no verdict under load either, but waits of 32 s.
A limit on those waits measures the machine, so the two tests have replaced that script.

**The whole shape,** at `6c685cfe` on a quiet machine of 32 cores, built without LTO. One run of `bench/shape steady` served 9,930 requests a second, with a p99 of 2.3 ms, a longest wait of 37 ms and no verdict.
Of three cold starts by own-11's reproducer, one served after 32 s. One served after 133 s, having fallen from 60,371 active groups to 58,680. **The third had not served after 152 s,** when 36,533 groups were active, and a few more each second.
No node was sidelined in any. In the two slow ones as many as eight nodes were missing at a time, and the machine was kept busy throughout. We have not found with what. `crowded_fleet.py` is expected to fail, but at a quarter of the size it seldom does.

**Cost.** While the fleet is starved, and for 5 s afterwards, a node that falls silent is found down after 10 s, only one node in 5 s begins to lag, and a group that makes no progress is changed after 32 s.
A sick disk is not sidelined until up to 10 s after that ends. A process that crashes is found as soon as before.

**Attacked.** Six nodes that kept stopping passed for a starved fleet without end, which is [health2-1](health2-starvation-and-arrears.md). One node cannot do that with its heartbeats, since it takes six in three domains.

## Work that grew when the leader was late

A node that had waited 50 ms for its tickets asked each of its peers instead, over a TLS link of its own. At the founding every node wants hundreds, and the leader has over two million to make for 1,500 nodes.
So most would be late, and up to 200,000 pairs of nodes could begin a handshake. A node also asked whichever monitor had last spoken, and one that only named the leader knew few of the secrets.

**Fix.** A node waits 50 ms for each ticket that it has asked for, up to 10 s, and asks the monitor that leads. If another begins to lead, it asks that one at once. A gateway's wait is as it was.
The test is `a_node_that_wants_many_keys_waits_for_a_busy_monitor`.

| 300 nodes and 100 gateways, on a busy machine | connections made after the founding | served after |
| --- | --- | --- |
| two cores, before | 2,020 | 41 s |
| two cores, after, at the same time | 310 | 35 s |
| one core, before | 3,700 | not in 110 s, though every group had been active |
| one core, after, at another time | 1,140 in the first 58 s | not in 75 s, and the lead changed three times |

Other work took an unknown part of those cores, so the times say little.

**Cost.** If every monitor hangs just as a node starts, that node reaches its peers after up to 10 s, where it took under one.

**Attacked.** The longer wait for tickets was only read, and not run. No longer wait than that cost was found, since a change of leader, a lost link or any answer ends it.

## The whole shape, after that fix

**It did not cure own-11.** These are all the cold starts since, on a quiet machine of 32 cores, built without LTO. Nobody was sidelined or found down in the first three; the next two were cut short to take a profile.

| build | stopped after | active groups, of 65,536 | nodes up |
| --- | --- | --- | --- |
| `5587c200` | 151 s | 58,388, having fallen from 61,446 | 1,489 |
| the same | 151 s | 65,386, having fallen from 65,451 | 1,498 |
| the same | 151 s | 7,576, and about three more each second | 1,500 |
| `0564ab40` | 66 s | 58,151, and falling | 1,489 |
| the same | 51 s | 59,985, and falling | 1,488 |
| an attempt, described below | 71 s | 1,242 | 1,500 |

Two of three had served before the fix. So few runs cannot show that it made things worse, but nor do they rule it out.

**What the profiles show.** A third or more of the processors' time was idle, so the machine is not what is full. The leader's one thread is, and a follower's nearly so.
Both spend it chiefly in the kernel, on TCP, and none of their own functions takes over 1.5%. Meanwhile 108 nodes had been named as slow in groups that made no progress, some of them in nearly 90 groups.
The two such groups that we looked at were still gathering their members' reports.

**An attempt that failed.** A late leader makes every lane and node ask again and ask the next monitor, which could keep it late. So we let the gap of their `Allowance` grow to 1 s, from 250 ms.
The one start with that did no better, and the change was dropped. The next step is to count by kind the messages that the two monitors receive, and to see whether the slow nodes lack the map or tickets.

**With that fix taken out** of `fdd0dc5e`, one of three starts served, after 129 s. The other two stood at 48,617 and 55,156 active groups after 151 s, and both had fallen from a higher figure. So the fix is not what keeps the cluster from serving, and it stays.
