# One scheduler

**The problem.** Four control laws shared a disk, and each missed. On real processes a flood of small writes took quiet tenants' p99 to
47 times its baseline, and a flood of large ones kept under a third of its speed. [docs/concepts/scheduler.md](../docs/concepts/scheduler.md) describes what replaced them.
It took two attempts. The first, up to `c4772ed`, comes first here, and [the second](#the-second-attempt) kept its windows and credits and replaced the rest.

Unless it says otherwise, a figure here is **simulated, and from one run** of one or two seconds (`examples/floods.rs` and `examples/repair.rs`):
nine disks of 200 MiB/s and 20,000 operations a second, and 16 quiet volumes at 4,000 requests a second.

## Before and after

The quiet tenants' p99, and what the floods got. "Before" is `c906d8e`, which has the old laws. The store and the detector also changed in between.

| flood | one volume: before | after | eight: before | after |
| --- | --- | --- | --- | --- |
| 4 KiB writes | 1.94x; 146 MiB/s | 1.50x; 129 | 20.6x; 183 | 1.98x; 104 |
| 4 KiB reads | 1.36x; 336 | 1.04x; 297 | 9.45x; 587 | 1.89x; 556 |
| 64 KiB writes | 1.56x; 126 | 2.01x; 182 | 36.8x; 180 | 3.65x; 218 |
| 1 MiB writes | 1.23x; 62 | 1.74x; 169 | 12.7x; 150 | 4.32x; 192 |
| 1 MiB reads | 1.01x; 46 | 1.00x; 273 | 1.04x; 366 | 1.04x; 658 |

## Where to hold a flood

- **At the backups,** which could reorder across groups. That needs no controller, but an entry that is held is an entry unanswered, and
  the backup would be named as lagging. Not built.
- **At the gateway alone,** by delay. Each volume then needs its own idea of the unloaded latency, and the queue grows with the number of floods. That was the old law.
- **At the primary.** However many volumes flood, each disk is fed by about three windows, so its queue does not grow with them. This is what we built.

## Credits, or a window on marks

Both are in `64dd1d3` (set `BALLAST_PRESSURE=marks`). With credits, each answer says what the volume may have outstanding. With marks, it says
whether the request waited longer than the target, and the gateway runs DCTCP's law. The quiet p99, the floods' rate, and the least share against the greatest:

| flood | credits | marks |
| --- | --- | --- |
| 1 of 4 KiB writes | 1.51x; 31,800 | 1.83x; 32,300 |
| 8 of them | 1.62x; 29,100; 0.96 | 1.71x; 29,000; 0.79 |
| 8 of 4 KiB reads | 1.34x; 145,000; 1.00 | 1.38x; 151,000; 1.00 |
| 8 of 64 KiB writes | 2.10x; 219 MiB/s; 0.68 | 2.17x; 217 MiB/s; 0.98 |
| 1 of 1 MiB reads, with nobody else | 722 MiB/s | 552 MiB/s |
| 8 of them, with nobody else | 1,344 MiB/s | 1,184 MiB/s |

They are close, since the intake does the work either way, and the shares are noisy. Credits were as good or better for the quiet tenants in most rows, faster
for large reads alone, and need no second control law. They stay. We meant to compare them on real processes too, and did not.

## What failed

- **Judging a volume by its use of one node.** Placement is uneven, so one of eight equal floods was "light" at each node: 3.0x, with shares of 0.38. Requests now carry their volume's backlog.
- **Fairness at each disk.** A flood's requests pile up at its slowest node, so its total depends on how many of its chunks are there: shares of 0.39. Ranking by use of the whole cluster, as dmClock does, gave 0.97.
- **A baseline that rose whenever this window was not binding.** Other primaries' queues then became the norm: it went from 0.43 to 0.9 ms within a second.
- **Three floods took a lane's whole memory,** and left the other five one request each. We looked for the cause in the node for some time. A client may now hold no more than is still free.
- **Arrears counted on the checkpoints' clock,** which a trim advances by half its length. One flood of trims fell from 15,900 a second to 2,000. They are now counted in the journal.
- **Late work left the device's window after a fixed time.** On a disk that had turned 40 times slower, that buried it, and a healthy node was sidelined. The wait now backs off.
- **That in turn starved a disk that is slow but parallel,** until its baseline had crept up: p99 was 12,443x with every disk 50 ms slow. The baseline now jumps when the window is at its least, which gave 265x to 445x. The old laws gave 151x.

## The trap that we knew of, and fell into

[noisy-neighbours.md](noisy-neighbours.md) warns that a tenant held below its load never stops looking like a flood. We thought that two things kept us out of that: light
volumes go first, and heavy ones must dominate. The simulator agreed. On real processes on a busy machine (healthy p99 6 to 13 ms), the hottest quiet volume waited for **up to 10 s**.

Latency there was far over its unloaded value whatever the flood did, so the windows closed until each flood got less than the hottest quiet volume needed. That volume was then heavy, and
had an equal share of too little. After a stall the same happened with no flood at all, since every volume has a backlog then. Our first guess, that checkpoints were starved, was wrong: a trace showed no arrears.

A controller that idles a resource on purpose needs a floor that does not depend on latency. The first floor compared volumes' use of one node with calm times, and was not enough:
the wait was still 3 s, and 9 s beside large writes. The second exempts any volume that asks of the whole cluster at most 1.5 times what the busiest did in calm times. One run of small writes on the same busy machine
then gave 1.80x for the worst volume, with the floods keeping 34%. A run of each at `da800dc`, with healthy p99s of 17 and 31 ms, gave 2.7x and 30% for small writes, and 11.5x and 25% for large ones.
Nobody waited over half a second, but **every one of those four figures misses its target**. None of this has been run on a quiet machine.

The floors cost something. Before them, eight simulated floods gave 1.6x for small writes, 1.3x for small reads and 2.1x for 64 KiB. After them they gave 2.3x, 2.3x and 5.3x. Part of that was the
unloaded latency creeping up while a flood began, which is mended. We did not find the rest, and suspect moments in which a node stops counting as contested. We lowered the queueing that floods may cause from 0.4 of a
latency to 0.3, which brought small writes to 1.98x and took large reads below half. That treats the symptom.

## Repair

Rebuilds of about 240 MiB, with the rate and the fleet's p99. They are far shorter than the 30 s that a fair test needs, and the brake's slow start takes most of a second.

| disks | at 20% of the peak: before | after | at 60%: before | after |
| --- | --- | --- | --- | --- |
| usual | 101 MiB/s; 1.25x | 117; 1.32x | 9; 1.56x | 9; 1.69x |
| that stall as they fill | 15; 1.18x | 11; 1.10x | 7; 1.57x | 12; 1.81x |
| 50 MiB/s | 33; 1.26x | 23; 1.44x | 18; 1.35x | 12; 1.47x |
| 20 MiB/s | 10; 1.46x | 6; 1.48x | 6; 2.84x | 6; **5,800x** |
| behind links of 300 Mbit/s | 21; 1.34x | 27; 1.45x | 20; 1.39x | 25; 1.48x |

"After" is from before the second floor. On the slowest disks at 60%, eight disks barely carry the load (5.6x once the repair is over), and it collapsed during the repair. We have not found why.
At 60% the healthy p99 on the usual disks is also higher than before, 1.08 ms against 0.77, and we have not separated the scheduler's part in that from the store's.

With 717 MiB to move under 4,000 requests a second, a rebuild ran at 194 MiB/s and 1.23x, a drain at 598 and 1.31x, and an addition at 93 and 1.18x.
On real processes on a busy machine, whose healthy p99 was 8 to 22 ms, three rebuilds ran at 18 to 27 MiB/s, with the brake on.

A short queue in the device is enough on the usual disks. The brake is for the rest, and it is a learnt rate after all, though a far simpler one.
A node that joined had no brake at first, and gave 3.7x behind narrow links. Borrowing its sources' usual tail made that 1.4x.

## One-copy repair waited for its own old questions

A question keeps its urgency in the source's queue. One that a group had asked just before it fell to one copy therefore yielded to that same group's repair,
and its chunk waited out the asker's patience of 500 ms. Such questions are now asked again at once, and those of other groups, which are set aside too, no longer count against the 16 pieces of a group with one copy.
Over 13 simulated clusters the time on one copy, among other repair, fell from 403-641 ms to 403-433. With no other repair it fell from 399-536 to 390-412, and the worst ratio of the two from 1.52 to 1.05.

## Two things that were taken for the cause, and were not

**Equal tenants.** Sixteen equal volumes that turned busy together had a p99 of up to 3 s, on real processes at a third of the peak. Each is heavy on some
nodes and light on others, by the luck of its placement, and nothing had yet been learnt of calm times, so nodes counted as contested. The simulator
never showed it, even at 300,000 a second: its latencies are too even for the window to shrink. A node is now contested only if the heavy
volumes ask clearly more *of the whole cluster* than one that waits. Writes' p99 in ms, on four machines of 8 cores, one run of 6 s each:

| requests a second | f130ff7 | before | after |
| --- | --- | --- | --- |
| 60,000 | 7.1, 2.9, 6.8, 5.0 | 3,116, 7.2, 14, 8.9 | 22, 6.3, 15, 10 |
| 100,000 | 24, 7.3, 21, 9.9 | 905, 16, 354, 44 | 64, 14, 612, 193 |

So the trap at moderate load is gone, but the healthy tail is still two to three times that of f130ff7, and far more near the processors' limit.
The last two columns were built without link-time optimisation. What remains has not been profiled.

**Stalls.** One stall a second made a simulated rebuild take 3.4 times as long, and a scrub 2.3 times, since the brake blamed repair for every late
request. The first guess was the requests under way when a member is dropped: disregarding them left 1.8x. Most were late in the 100 ms after the member's
*return*, behind its catch-up. The brake now disregards what begins soon after either. The worst of eight runs was 1.55x with 50 ms, 1.44x with 150
and 1.52x with 300, and the calm scrub alone varies from 98 to 163 s with the seed. The price is that a repair which itself causes lags is braked later.

**No margin.** When the journal got its voucher, eight small floods went from 1.98x to 2.10x, and two other seeds gave 2.03x and 2.04x: the first figure had been luck.
Neither the burst nor the arrears made any difference. Allowing floods a queue of 0.2 latencies in place of 0.3 gives 1.92x to 1.96x, and leaves them 52% of their lone
speed in place of 56%; 0.1 gives 1.86x to 1.96x and 51%. This is tuning, and both targets are only just met. The other floods' figures were taken at 0.3.

## The second attempt

**How we knew.** The first judged every volume at every node, by whether it was *heavy*. In a healthy cluster of equals everyone is, so everyone passed through credits and windows,
and each failed run added a condition for leaving them alone. It also put every checkpoint and append through a window that shrank whenever the disk or the machine was noisy.
With every disk 50 ms slow that made p99 364x, where the disks alone account for about 150x.

**The change** (`68eac12`). The gateway sees a volume whole, so it decides what is a flood, and marks each request. Only excess is ever held, and a node with no flood and no repair holds nothing back.
Every disk slow gave 163x. A rebuild on 20 MiB/s disks at 60% gave 3.8x in place of 5,800x. We think that it had collapsed because a saturated node gave repair a flood's share, and held its own checkpoints back; both are gone, and we did not try them apart.

### Three more falls into the trap

Each was a busy tenant that started cold, so that nothing was known of its usual load, and each showed only on real processes.

1. **A backlog of 64 requests was a flood at once.** Any hiccup of 5 ms leaves that at 12,000 a second, and being held then kept it there: a p99 of 3 s. The test must be made while the volume is *not* held. Only 3 MiB now counts at once.
2. **Leeway started again from nothing** whenever one of sixteen equal volumes turned quiet for a moment: 113 ms at 200,000 a second. It now stays at its greatest while nobody is quiet.
3. **A backlog stood if its mean was two thirds of its peak,** after CoDel. But on a slow cluster any busy tenant's is that even. On separate machines with a latency of 20 ms, at 43% of the peak, the hottest volume's writes waited
   until the load ended. At 60% on eight busy cores the healthy p99 was 10 s. What a flood has and such a tenant lacks is a *ceiling*: the same peak, window after window. Held back, the tenant's backlog grows, and that now ends the hold.
   The same run then gave 21 ms (`5ef0dca`).

The price is that a load which comes at its own pace is never held back until it fills its guest's queue, and has by then earned some allowance.

### What else went wrong

- **The start of a flood became the norm.** Its first requests are marked quiet, and took the unloaded latency from 0.44 to 1.9 ms: eight floods gave 3.6x. That estimate now rises slowly in time, however many requests there are.
- **Releasing checkpoints at one generation of arrears** was a cliff. They queued 10 ms in the disk, and healthy nodes lagged. Never holding them is simpler, and worse: eight large floods got 161 MiB/s at 2.22x, against 195 at 1.91x.
- **Backups did not know of a flood.** A node that led no groups let its checkpoints run free, and took quiet tenants from 1.6x to 2.1x. We first blamed the brake's quick start. Entries now carry word of the flood.
- **The brakes drifted apart,** as [pacing.md](pacing.md) had already found, and the first attempt had forgotten. On a quiet machine the floods' brakes stood between 0.26 and 4.2 at one moment, equal floods were 93% apart, and a large write
  waited 14 s at the strictest node. A rebuild's stood between 0.7 and 4.6, and it ran at 90 MiB/s. That, and needless lags, are the likeliest causes of the first attempt's 118. Nodes now draw each other together.
- **Borrowing the usual p99 by copying it** made all nodes agree on one node's rough figure, 2.7 ms in one run and 3.4 in the next. It looked like a scrub that stalls slowed by 1.8x. They now average.
- **A node that returns had no tenants to speed it up,** so it caught up at the starting pace: 15 s. Letting it speed up freely gave 3.6x behind narrow links. Its own pieces now stand in for tenants.
- **Without the 150 ms after a lag** a rebuild among stalls failed its test again, so that rule stays. The two rules for old questions became one: a question is withdrawn when its source is down or its group has become more urgent.

### Figures of the second attempt

Real processes on a quiet machine of 32 cores, **one run each**, built with thin link-time optimisation and with tracing compiled in. All but the last flood are short runs of 15 to 20 s, and the rebuilds moved 3.4 GiB at most.
They are of `5ef0dca` and one small change. The floods' brake was then at 1.9 and repair's at 1.6, with a queue of a quarter of the usual p99.

| incident | worst volume's p99 | speed | other |
| --- | --- | --- | --- |
| healthy, 200,000 a second on six nodes, three runs | writes 2.7, 2.3 and 2.2 ms | | the first attempt gave 178 to 798 ms, and `f130ff7` 2.1 to 2.4. Needless lags were mended meanwhile too |
| `flood-small` | **2.14x** | 60% kept | shares 3% apart; the longest wait 0.4 s. The flood's unheld start is much of a short run's tail |
| `flood-small-eight`, 60 s | 1.96x | 67% kept | shares **52%** apart, for a cause that we have not found |
| `flood-large` | 1.74x | **46%** kept | shares 2% apart; the longest wait 3.8 s |
| `rebuild` | **1.71x** | **115 MiB/s** | 16 lags, while the host took processor time |
| the same with half the queue, and the brake at 2.1 | 1.47x | 336 MiB/s | 3 lags. The brake was not binding, and nodes saw 1.5 times their usual p99 |
| `return-killed` | 0.94x | **not clean within 8 s** | 77 MiB, nearly all in single blocks |

The two rebuilds say again that latency depends on whether something is in the way: the shorter queue was three times as fast and no worse felt, though the host may have spoilt the first.
We kept that queue, with the brake at 1.7 so that promise 5 has some slack on lesser hardware, and set the floods' brake to 1.8 (`8ae2136`). Those two settings were not run on real processes before they were chosen.

A returning node fetches each run of changed blocks with a question of its own, and few runs are longer than a block. Its sources were not braked, so we think that the number of questions is the limit. One question for many runs is the thing to try.

A node's peak memory was 150 and 399 MiB in those rebuilds, and follows the number of lags. The entries that are kept for absent copies explain 64 MiB of it. We have not found the rest.

Simulated rebuilds at 60% of the peak gave 1.80x on the usual disks, where the loss of the node alone gives 1.71x. They gave 1.89x on disks that stall as they fill, and 1.55x behind narrow links.

**Overload got worse with the ceiling.** A load beyond the cluster's peak has a growing backlog, so it is learnt as usual, and retries in the simulator rose from at most 0.19 for each request to as many as 5.
`7d53e96` stops learning above a backlog of 3 MiB. It was taken out again unmeasured: the three tests of saturation failed with it and without it, until [windows](windows.md).

## Left undone

- **Large writes** are written twice once they are cut small, so half of what the disks give a flood alone is the most that it can keep. Every member could write a whole piece to a spare extent, in slices, before the primary numbers it.
- **A gateway's own link** is not shared: a volume may always have one piece at each node.
- **Credits and marks** were compared only in the simulator.
