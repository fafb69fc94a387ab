# A brake that measures what repair costs

**This brake is in 1e15e8b2, and has been taken out again.** With ten requests a second on disks of 10 to 40 ms, it held a rebuild at its least pace, under 100 KiB/s, in each of four settings that we looked at.
A test of `volume explain` on real processes found that. We suspect the rule by which repair's own operations stand in for requests. The rest of this page describes that commit.

**The problem.** On a busy cluster a rebuild sank to 2 to 13 MiB/s while tenants felt nothing, a last copy ran at 49 to 225 MiB/s, and a node that had been away for 5 s was not clean 20 s later.
The brake compared tenants' latency with a figure from before the failure, so the load that the survivors inherit counted as repair's harm. The window at the disk was a second brake with the same fault.

## What was built

| part, under `node/src/scheduler` | its one idea |
| --- | --- |
| `pauses.rs` | All nodes stop repairing for 70 ms in every 500. Questions and answers carry a clock, and each node follows the one that is furthest on. |
| `calm.rs` | It keeps the p99 of the requests that met no repair, before the repair and in its pauses. |
| `pacer.rs` | Lateness beyond that of the pauses is harm. Repair may do harm for one part in two hundred of the time. |
| `depth.rs` | The disk gets as much at once as makes an operation a little slower than one that meets no repair. A last copy gets enough to keep it busy. |

The copying is deeper too. A group has eight chunks under way where it had two, a destination 24 pieces where it had 16, and the store writes 64 runs of 256 KiB at once where it wrote eight of 64 KiB.
The smallest of equally urgent groups goes first. A node that is copying a last copy says so in its answers, and gateways then read elsewhere. **None of these was measured alone.**

The old pacer, its quick start, the rescue mode, the haste of urgent repair and the rule for recurring lags are gone. But the node has grown by about 290 lines, tests included.

## On real processes

These are release builds without LTO on a quiet machine of 32 cores, with two or three clusters at once on 8 or 16 cores each. Big groups held 1.5 GiB, and 70% of the peak was 41,500 requests a second.
Rebuilds were watched for about 20 s. **Every run is given, and there are only one or two of each.** The older figures are [single runs](loaded-scoreboard.md) with four clusters at once, and were not taken in turn with these.
"Midway" is the law of the row "nothing is forgiven" in the next section. Bold figures miss their targets.

| incident | target | `7c67ab9b`; `1d602248` | midway | finished |
| --- | --- | --- | --- | --- |
| a rebuild at the target's load | 130 MiB/s for each destination; 1.5x | 40; 2.9 | **22; 1.76x** | **16; 1.79x**, and 154; **1.51x** |
| at 70% of the peak | 25; 2x | 20; 2.9 | **15**; 1.96x | **3.5**; 1.26x |
| as the load rises to that | 25 | 4.2; 2.4 | 36 | 75 |
| a last copy at the target's load | 700; others 2x | 49; 225 | **471; 2.9x** | **510; 2.7x** |
| the same on disks of 400 MiB/s | 280; others 2x | 45; 192 | 336; **3.6x** | |
| clean after 5 s away, at 70% | 10 s | not in 20 | 6.2 | 8.4 |
| after 40 s, at 70% and at the target's load | 80 s and 40 s | not in 20 | 5.9 and 4.1 | |
| `rebuild-weak-20`, worst window | 2x | 1.5 to 1.7x at 7 to 9 MiB/s | **10.5x** | 1.58x at 7.7, and 1.54x at 6.3 |
| `rebuild-thin-20`, worst window | 2x | 1.1 to 1.8x at 5 to 6 | 1.45x at 20 | 1.32x at 2.6, and 1.36x at 6.1 |
| `big-groups`, with 1 GiB each | passes | fails | | passed in 118 s |

The weak and thin rebuilds were stopped after a minute, and their older figures are from [own-7](bugs/own-7-the-floor-crept-up.md).

**Why rebuilds still miss.** The four slow runs each had 18 to 23 lags, and the three quick ones had one to four. Each slow one was among the first on its machine to take so much memory.
We suspect the host's faults on memory that is touched for the first time, and have not shown it. Such a stall comes only while repair writes, so the brake rightly holds it against repair, as it does on a thin disk.
**Why a last copy misses** has not been profiled. Primaries are not handed over, since a write waits for the busy disk whoever leads its group.

## What was tried

These are **simulated,** with `examples/repair.rs`. Each cell is the median rate of the whole rebuild in MiB/s, and the worst p99 of four to eight draws. That is fewer draws than we wanted, and the sizes differed a little.

| law, each adding to the last | slow disks at 20% | at 60% | thin disks | narrow links |
| --- | --- | --- | --- | --- |
| the old brake | 6; 1.56x | 1; 1.84x | 14; 1.31x | 30; 1.60x |
| the pace is recent work over recent harm, and doubles while there is none (like `456dd722`) | 1 to 21; 3.5x | 16; 16x | 4; 1.05x | 9; 1.24x |
| the worst spell of lateness is forgiven | | | 7; 1.08x | 11; 12.9x |
| harm takes steps off the pace, which rises only with the number of requests seen | 1; 1.40x | 3; 2.59x | 11; 1.45x | 9; 5.8x |
| nodes draw each other's paces together, and late is 1.6x in place of 1.45x | 4; 1.48x | 2; 2.05x | 80; 8.0x | 25; 1.51x |
| nothing is forgiven | | | 12; 1.52x | |
| a busy past is soon forgotten, and a node goes by its own p99 | 3; 1.46x | 1; 2.39x | 19; 2.5x, in one draw | |
| a node's own operations count while a lag excuses requests | | | 8; 1.07x | |
| the least share is halved, and the old p99 counts until tenants take 2.6 times as long | | 1; 2.08x | | |

- **Doubling outran the evidence.** At 130 requests a second, a node needs seconds to see one late request in a hundred. It then cut far too deep.
- **The brakes drifted apart, for the third time** ([pacing.md](pacing.md), [scheduler.md](scheduler.md)). We hoped that this law would not need the pull. Paces stood between 180 and 12,700 at one moment.
- **A flood's first requests became the p99,** and the nodes copied each other's. That was the 10.5x on weak disks.
- **Pauses alone cannot keep promise 5,** which is reckoned from before the failure. Where the failure alone gives 1.7x, adding half to that breaks it. So the earlier p99 is kept after all, but only to tighten the limit.
  Slow disks at 60% are still at the edge: 1.73x to 2.08x over eight draws, and 1.51x to 1.85x once the repair is over.
- **On a crowded machine the tail is all noise.** With a p99 of 40 to 190 ms, `big-groups` stayed at 1 MiB/s. So the least share now rises with the queue that tenants are used to. That run was not repeated there.

With 96 draws of a rebuild among stalls, none took over 1.5 times its calm time, where one in twelve did. Part of that may be a slower calm rebuild: on those weak disks it took 38 s shortly before the last tuning, and 14 s with the old brake.
