# Pacing repair

*Superseded by [scheduler.md](scheduler.md).*

**The problem.** A disk serves its queue in order. Unpaced, a rebuild on disks of 200 MiB/s took
tenants' p99 from 0.6 ms to 26 ms. The promise is 2x, with nothing to tune.

This page is about disks of 200 MiB/s. The start, the floor and the steps that it arrives at failed on lesser hardware, and
[below-the-floor.md](below-the-floor.md) has what replaced them.

All runs here are of `bench/repair rebuild 4000` on nine nodes, one run each unless a range is given.
The rival laws are in commit `1c373d4` (set `BALLAST_PACING`), and were removed in `8c86007`.

## The laws

Two 8-core machines, built-in injector, 2 GiB to copy:

| law | MiB/s | worst volume's p99 | |
| --- | --- | --- | --- |
| unpaced, but with the disk's queue kept to 4 ms | 546 to 580 | 9x to 15x | |
| fixed, 64 MiB/s a node | 230 to 233 | 1.32x to 1.62x | right for this disk and load only |
| feedback, with a baseline that follows recent latency | 179 to 185 | 1.55x to 1.59x | still rising when the work ran out |
| **feedback, with a baseline that cannot rise** | 90 to 94 | 1.30x to 1.34x | |

![The four laws](img/pacing.svg)

The third line shows the drift: it began lowest and ended highest, in ten seconds. We kept the last,
since latency is the number that matters and it alone holds it on any hardware.

But a fixed rate that someone has chosen well is better here on both counts, or nearly. Latency depends
far more on whether a slice is in the way than on how often, so it is a flat function of the rate, and
a controller on a flat function wanders. We had expected feedback to find the best fixed rate.

**One percentile or two.** With only the 95th, 5% of requests may be late by any amount, and the worst
volume reached 1.45x to 1.94x in drains and additions at 10,000 requests a second. Adding the 99th gave
1.33x to 1.57x at 11,500. It costs speed: on 32 cores, 229 MiB/s at 1.20x became 188 at 1.27x. We then
loosened its allowance from 1.4 to 1.55.

**Smaller steps.** If wandering is the trouble, it should wander less. With steps a third the size
(2% and 4% for a late request), the median of seven or eight runs went from 79 to 113 MiB/s, with the worst volume
at about 1.33x either way. Wider allowances on top reached 127 MiB/s, but a drain reached 1.71x, so we
left those. The table above is from before this.

## Pieces and slices

We first fetched 16 KiB at a time, so that no tenant would wait long. At 140 MiB/s that raised the
*median* write from 0.5 to 0.85 ms, which no disk queue explains. A profile was half wake-ups: each
piece woke a node's thread seven times, for timers, messages, a journal record and the disk. So the
network and the journal now deal in pieces of up to 256 KiB, and only the disk sees slices. With the
built-in injector, the median at 220 MiB/s then rose by a tenth instead of by half.

Smaller slices were not better. On 32 cores, with FUSE disks and a fixed 64 MiB/s a node:

| slice | MiB/s reached | worst volume's p99 |
| --- | --- | --- |
| 8 KiB | 137 | 1.20x |
| 16 KiB | 155 | 1.40x |
| 32 KiB | 240 | 1.28x |

One slice at a time cannot go faster than the disk's latency allows, so slices now grow with the rate.

## What failed

- **Flat out when idle.** With no tenants there is no feedback, and we gave the disk five 256 KiB
  operations at once. On a 2 MiB/s disk that is 0.6 s, and a healthy node was sidelined for it. The
  queue is now bounded in time, from the slices' own latency (`pacing/room.rs`).
- **A floor that was not one.** With tenants saturating the disks, repair ran at 9 MiB/s where the floor
  promised 32: each slice waited its turn behind a full queue. Letting enough be in flight to keep up
  the floor gave 18 to 20.
- **A fixed one-second timeout** for a source's answer would have had slow sources working on questions
  already asked again. It now follows how long answers have been taking.
- **Each node judged urgency for itself,** from who was alive. It could not see that another member was
  stale, took a one-copy group for a two-copy one, and held its repair back for the sake of that same
  group, for ever. The monitor now marks such groups in the map.

## Left alone

Twice Ceph's rate needs each disk a third busy with repair. The fixed rate shows that to be possible
within 1.5x on a good day; the controller does not get there. A single node that joins takes all its
data at its own paced rate, though it has few tenants to spare until it is nearly full.

## Why it wandered

Flatness was half of it. The other half: every node's controller sees nearly the same signal, since a write touches three
disks, and each has a slightly different limit. The one with the strictest sinks to the floor, which changes nothing that it
sees, and the others take up what it gave. A rebuild lasts as long as its slowest node. In a model of two nodes whose limits
differ by 2%, one is at the floor within a minute (`nodes_that_share_the_harm_share_the_rate`).

Generators on one grid have the same trouble, and cure it by letting the set point give a little. Here each question and
answer carries the sender's rate, and a node is drawn towards its partners'. The pull is worth at most 3.5% of late requests,
so a node whose tenants really suffer still goes to the floor.

A trace showed two lesser causes. The 99th percentile has so few late requests that it took 6 s to climb from 32 to 90 MiB/s,
so it now starts out of the way. And the limit, which keeps every fall, was the median of only five rough windows; it is now of
fifteen. The allowances went from 1.3 and 1.55 to 1.35 and 1.6.

On a quiet machine of 32 cores with FUSE disks, one run each, at 4,000 requests a second:

| law | MiB/s | worst volume's p99 |
| --- | --- | --- |
| fixed at 80 MiB/s a node, slices of 32 KiB | 274 | 1.34x |
| the same, each slice waiting for an idle disk | 216 | 1.17x |
| the new law without the pull | 189 | 1.42x |
| **with it** | 261 | 1.93x, with the median up by 12%; the host was short of processors then |
| with it, and allowances 0.1 wider | 330 | 1.39x |

The last two are the wrong way round, which says how much one run is worth. We kept the narrower allowances, for promise 5.

**At 60% of the peak, most of the harm is not repair's.** In the simulator (`examples/repair.rs`), at 34,000 requests a second on
these disks, p99 is 1.81x during a rebuild or a drain, with repair at its floor, and still 1.49x when it is over: eight disks do the
work of nine. At 25,000 it is 1.40x and 1.02x. Two things that we expected to help there changed nothing, and were not kept: slices
that wait for an idle disk (1.82x), and letting a checkpoint that had waited for repair run late (1.83x).

**The floor was still not one.** A learner fetched nothing while its store had 4 MiB to write, and tenants alone can keep it there.
It now counts only its own bytes, and may always have a fifth of the queue (`repair/unwritten.rs`). It also holds fewer of them:
a checkpoint waits for those bytes, and with a slow fixed rate 4 MiB of them filled the journal and took p99 to 485 ms.
We inferred that cause, and did not trace it.

**Clusters side by side are no measurement.** Four with FUSE disks, each pinned to 8 of 32 cores, had a healthy p99 of 8 ms
where one alone has 1.4.

**A newcomer has no baseline.** The last figures found adding a node at 60% of the peak at 2.39x, and 2.91x in a window, while it took
52 MiB/s: just what seven sources give at their floor. Its first tenants come with its first groups, so it had learned "at rest" under its
own repair. It now goes no faster than its sources. Two runs then gave 1.56x and 1.67x, at 41 and 45 MiB/s.
