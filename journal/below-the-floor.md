# The floor broke promise 5

*Superseded by [scheduler.md](scheduler.md).*

**The problem.** Two of about 26 runs had exceeded 2x, with 2.80x and 3.03x, and we did not know why. They left no logs. So we did two things:
made a run say what else was on its machine, and looked for settings in which the pacer ([pacing.md](pacing.md)) fails every time.

## It failed every time on lesser hardware

All our figures were from disks of 200 MiB/s. There a floor of 8 MiB/s and a start at 48 are harmless, and nowhere else had we looked.
`examples/repair.rs` now has five kinds of hardware. Simulated, nine nodes, about 150 MiB to move; fleet p99 in the worst 10 s, and MiB/s:

| hardware | case, and share of the peak | before (`5ae0fdf`) | after (`daa23bf`) |
| --- | --- | --- | --- |
| 200 MiB/s | rebuild, 20% | 1.32x, 156 | 1.20x, 96 |
| | rebuild, 60% | 1.68x, 30 | 1.41x, 8 |
| the same, still for 5 ms for each 2 MiB of new data | rebuild, 20% | **7.0x**, 57 | 1.27x, 16 |
| | add, 20% | **4.2x**, 74 | 1.01x, 7 |
| 50 MiB/s | rebuild, 60% | 1.75x, 26 | 1.35x, 19 |
| 20 MiB/s and 2,000 operations | rebuild, 20% | **3.0x**, 23 | 1.46x, 11 |
| | rebuild, 60% | **4.1x**, 13 | **2.32x**, 5 |
| links of 300 Mbit/s | rebuild, 60% | **22x**, 28 | 1.40x, 21 |
| | add, 20% | **9.9x**, 19 | 1.22x, 7 |

The row that still misses is 1.6x to 1.9x with no repair at all, once eight disks do the work of nine, and the new floor is 5% of such a disk.
Real processes agreed where we could try: on the 20 MiB/s disks the worst volume went from 2.87x to 1.54x (`6ee5a7e`), one run each.
Nine nodes on one real disk gave 3.49x before. That disk was shared with builds, and the run after had a baseline of 96 ms, so it shows nothing.

## What we changed

**A floor of 1 MiB/s, but only where it helps.** A low floor alone would leave a repair crawling whenever tenants are late for another reason. Holding
back is the experiment that tells: if they are still late after three windows at the floor, that latency is excused for thirty, up to the old 8 MiB/s.
We did not let it become the new baseline, since the repair would then grow into the room that a passing burst had left.

**Start low, and take long steps on one-sided evidence.** Each step down is bought with a late request, so coming from 48 to 2 MiB/s by
fixed steps cost over a hundred on each node, and a 10 s window may have room for twenty. A repair now starts at 8 and climbs until requests are late.

**A third percentile, the 99.5th.** Where late means 5 ms, a controller that aims at 1% late leaves the 99th to chance.

**A newcomer borrows its sources' limits,** and before it has tenants it goes no faster than they do. It had gone flat out, and met its first tenants with a full link.

**A pause is not a rest.** A source with nothing to do for a second took the others' harm for a new baseline. It now takes ten. We found that by reading, not in a run.

**Even samples.** A busy node timed the first 16 requests of each tick, so it saw a stall whole or not at all.

## What failed on the way

- **Long steps for every late request.** One 45 ms stall of the machine took a real rebuild from 111 MiB/s to 16, and it needed five seconds to recover. Requests that
  were late together now take short steps.
- **Starting at 16 and doubling every hundred requests** gave 4x to 5x on the disks that stall, which show no harm until 2 MiB have been written.
- **A newcomer that began at its sources' rate** gave 2.08x behind narrow links. Nothing had yet tested that rate.
- **No way back up.** The fault scenarios, whose load changes as they go, took 74 to 98 s where they had taken 42. A rate below 8 MiB/s now recovers by 15%
  a second, and climbs afresh when it is excused. They take 55 to 65 s, which is what the lower floor costs where it is of no use.
- **Excusing the worst of the three windows,** not their median: 2.01x on slow disks at 40%, against 1.93x.
- **An allowance of 1.45 for the 99.5th.** A rebuild on 32 quiet cores ran at 220 to 300 MiB/s and 1.29x, and then spent eight seconds at 30 with tenants unharmed,
  for 131 MiB/s in all. We take it that one node's limit was too strict, as it rests on two requests in each window. With 1.7, on a host that withheld
  processors during the repair, the worst 10 s was 2.02x. We chose 1.6.

## 1,500 nodes on one machine

A node with five requests a second learns nothing in time. Gateways see every request, and could send a rate along with each. We did not build that: a real fleet has
1,300 requests a second on a node, and a thousand gateways that each see less. Instead such nodes share what 96 would start with (`pacing/courtesy.rs`).
With four drains and a pause of 15 s, one run each on 32 cores:

| | p99 while copying | worst volume |
| --- | --- | --- |
| without the sharing | 2.52x | 13.2x |
| with it (`6ee5a7e`), on a noisier host | 1.63x | **4.04x** |

So it helps, and is not enough. The earlier 2.83x was over 45 s, and these are over 20. Some 400 maps reach 1,500 nodes meanwhile, on the same cores, and no pacer
governs those; we suspect them, and have not shown it. 250 nodes on six cores showed no harm either way.

## The two runs

We cannot say what happened in them, but we have two causes that each give such figures.

*The host.* `bench/repair` now prints what other programs and the host took of its processors. On three machines that were meant to be quiet, the host
held back from nothing to 5.6 of the 32 cores. On the worst, the p99 of a healthy cluster swung between 4 and 25 ms within seconds. Builds on the same cores give just the
bursts of 3 to 6 ms that the 2.80x run had, and that run's began before its repair did.

*Memory that is touched for the first time.* A repair fills new pages of a disk in memory, and a virtual machine may stall for them. The kind on which we saw 3.03x has taken 45 s over
16 GB ([relay.md](relay.md)), which is 5.6 ms for each 2 MiB. That is the disk that stalls in the table above, where the old floor could not keep the promise. That run was the first of its three.

The last figures, at `820c213`, had one window at 2.29x among nine runs, with nothing withheld by the host. Neither cause explains that one.

A node still cannot see the part of a request's time that is spent before it arrives or after it leaves. Where processors are short, that is about half.
