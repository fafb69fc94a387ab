# own-8: nothing bounded the onset of an overload

**This bug is mended, in two steps.** All figures are simulated: six nodes that can serve about 2,200 requests a second are suddenly offered 6,000, and one volume asks for 111.

**How it showed.** Three seconds later that volume's median wait was over 200 ms in 19 seeds of 24, and up to 2.2 s. In six of them the cluster served under 1,600 a second, and groups took no writes for seconds.

**Causes.** A volume had no window until a node named one, by when the queue was long. Healthy nodes were dropped for it, and each drop had the whole queue sent again.
And a piece stopped counting after one round trip, so the busiest node passed for stalled, and each volume sent it one more request for each of its groups.

**Fix.** A volume may always have only 32 small requests more outstanding than were lately answered. A piece counts for four round trips (`gateway/src/window.rs`).

| | seeds | over 200 ms | worst median |
| --- | --- | --- | --- |
| before | 0 to 23 | 19 | 2,240 ms |
| with the opening only | 0 to 47 | 9 | 589 ms |
| with both | 100 to 195 | 6 | 281 ms |

**Tests.** `an_overload_waits_at_the_gateways_from_its_start` and `a_volume_sends_only_a_little_more…` fail without the fix.

**What was left.** In five of those six seeds, healthy nodes were dropped in the first 100 ms, before there was any grace. The volume asks for over 80% of its share, so it works off such a stall slowly.
These were tried, and were no better: an opening of 16 requests (5 of 96, and a distant gateway was held back), a longer least queue in the nodes, and letting the nodes' samples fade at all times.

**Cost.** An idle volume's burst of more than 32 requests takes a few more round trips. If a burst goes to a stalled group, what follows it waits 20 to 40 ms for every 32 requests.
Under overload a stalled group holds its part of the window for four times as long, and at most 2 s.

**Attacked.** Queues of up to 1,000 writes, small and large, were sent to stalled groups. Other groups' requests waited for up to 28 s, which is [gateway4-1](gateway4-fixes-that-cost-too-much.md) and is mended.

## The rest

The drops were only one of four causes. Each was found in the traces of seeds that failed.

| cause | fix |
| --- | --- |
| The overload's first requests found few others at their node, but waited 100 ms or more at a backup. They became its standard of no queue, which then allowed a queue of 300 ms that kept them from being corrected | such a request does not count if a crowd joined it in a surge, or while volumes have windows (`congestion.rs`) |
| A node that lagged at the onset went without its primaries for 5 s. One node then led all 32 of its groups, and the cluster served a sixth less | under a deep overload a node leads again at once (`calm.rs`) |
| The grace came too late to prevent those lags, since the time of a probe that meets no queue was allowed to rise with the queue. Behind narrow links a drop then cost 2 s | that time now rises gradually, and a probe whose controls have met a long queue has its grace at once (`reflex.rs`) |
| With equal windows, a volume near its share could hardly make up for a bad moment | a window is wider for a volume that has lately used less (`Claim::part`) |

The first test of this bug now passes on its 256 seeds, with the same limit. Over those seeds the median of the medians was 65 ms and the worst 130 ms. Before, on 64 seeds, they were 105 and 506 ms.
`an_overload_does_not_leave_the_primaries_on_a_few_nodes` and `the_first_requests_of_an_overload_do_not_set_the_standard` are new.
With narrow links as the limit, 4 seeds of 32 were over 200 ms before, and 1 of 48 still is. That is [health3-5](health3-tests-on-other-seeds.md), which is open.

Leaving out every request that a crowd had joined was simpler, but when all disks turned slow it held the busiest volume for up to 1.8 s.

**Cost.** The shorter queues serve about 2% fewer requests where processors are the limit. For half a second after the whole network slows, or while both controls are very slow, a stalled node may be kept for up to a second.

**What sharing does not promise.** Where disks are the limit, the whole cluster serves under half its usual rate for a second or so, as the journals' first checkpoints fall due. The modest volume then asks for more than its share, and falls behind with the rest.
Three seconds after such an onset its median wait was 435 ms in the median seed, and is now about 130 ms, with 525 ms in the worst of 48.

**The rest, attacked.** An overload of processors, disks or links began together with a slow disk, on four seeds each, and no healthy node was sidelined.
A gateway that always claimed to have a window changed nothing for others. One that claimed a huge queue on its way held another gateway's busy volume to a tenth of its rate, and one that claimed a huge use to under a third. A quiet volume felt neither.
Both fields are older than this fix, and that nodes believed them is [verdicts-2](verdicts-2-nodes-believe-a-gateways-figures.md), which is mended.

## The tail

On `01d43b38` the first test failed in seed 142, with 237 ms. That tail was no newer than the test: 0.2.0 has it on other seeds, and no smaller.

**Cause.** The grace needs a queue of eight times what an unloaded probe takes, and that standard was allowed to double in 100 ms. In seed 142 it rose from 2.2 to 7.6 ms, which kept pace with the queue.
So the grace came only after 350 ms, when most nodes said that they were pressed. By then all six had been dropped, and 56 groups of 64 were short of a copy at once.
The cluster served about half its rate for 600 ms. The modest volume happened to ask for about 117 a second of a share of 130, so it took four seconds to catch up.

**Fix.** The standard may double in 400 ms (`UNLOADED_DOUBLES` in `reflex.rs`). The test is unchanged.

These are the worst of the modest volume's medians, in ms. The median seed has 65 or 66 ms in every cell.

| | seeds 0 to 255 | 256 to 767 | 768 to 2,047 |
| --- | --- | --- | --- |
| 0.2.0 (`7c67ab9b`) | 147, 147, 133 | 213, 191, 151 | not run |
| before (`121cc0de`) | 236, 108, 105 | 131, 125, 120 | 231, 176, 160, 151 |
| with the fix | 131, 114, 110 | 131, 125, 120 | 160, 146, 131, 130 |

Seeds 256 to 767 had no such tail to lose, and so few bad seeds are weak evidence. So we also counted the drops of healthy nodes in the first half second, over those 512 seeds.

| doubles in | drops | seeds with a drop after the first 100 ms | requests served | seed 142 |
| --- | --- | --- | --- | --- |
| 100 ms | 692 | 47 | 1,158 | 236 ms |
| 200 ms | 551 | 20 | 1,201 | 236 ms |
| **400 ms** | 503 | 10 | 1,221 | 78 ms |
| 100 s, which is next to never | 443 | 7 | 1,243 | not run |

**Cost.** After the whole network slows by far more than eightfold, the time in which a stalled node may be kept for up to a second is up to four times as long: about two seconds, not a half. That is reasoned, and was not measured.
`a_stall_on_a_slow_network_costs_under_twelve_round_trips` still passes. Nothing here was run on real processes.

**What is left.** Nodes are still dropped in the first 100 ms, before any queue is long enough for a grace. And 71 seeds of 2,048 are over 100 ms, against 68 before.
The worst two that remain, 1930 and 1422, have no drop at all. We take them for the luck of a volume that asks for nine tenths of its share, but did not trace them. So a new draw may still fail the test, though more seldom.

## Catching up

A new draw did fail, with 208 ms in seed 214. The cluster served a third less for one second, with no drop. The modest volume then got no more than the others, though it had had less, and so hardly gained on its backlog.
A window now grows with the fourth power of a volume's shortfall, and not with its square. The bounds of a quarter and four times are the same, and so is the test.

| the modest volume's median, in ms | median seed | worst three of seeds 0 to 383 | of 1,000 to 1,383, run after the choice | served in 2 s |
| --- | --- | --- | --- | --- |
| the square | 67 | 208, 173, 136 | 278, 206, 199 | 4,202 |
| **the fourth power** | 61 | 129, 117, 116 | 116, 114, 113 | 4,198 |

No other power was tried, and this was not timed on real processes.
