# Keeping a flood away from a quiet tenant

*Superseded by [scheduler.md](scheduler.md).*

**The problem.** One volume writing 1 MiB at depth 32 fills the nodes' sockets, journals and disks, and a quiet tenant
waits behind it. A fair queue in the gateway does nothing when the flood comes from another gateway. One in the primary
comes too late for the socket and too early for the backups' journals, which must keep their order.

**What we did.** The flood paces itself, as a delay-based TCP does. Its pieces pass through every queue that the quiet
tenant's do, so their latency is the signal, and the nodes add one bit: whether anybody else is there. Alone, it runs at
full speed.

The trade-off is in what counts as late. A quiet volume at 1,000 requests a second, nine nodes on 8-core virtual
machines, FUSE disks; the quiet volume's p99 against itself alone, and what the flood got:

| a piece is late beyond | runs | plain disks | disks limited to 200 MiB/s |
| --- | --- | --- | --- |
| 1.5 times the unloaded median (7bf7ed3) | 2 and 1 | 1.2 to 1.4x, about 80 MiB/s | 1.9x, 42 MiB/s |
| 1.25 times the unloaded p96 (5fbde24) | 6 and 3 | 1.4 to 2.2x, 165 to 235 MiB/s | 2.4 to 2.9x, 94 MiB/s |
| **1.05 times the unloaded p96** (969a200) | 6 and 3 | 1.1 to 1.6x, 115 to 170 MiB/s | 2.0 to 3.0x, 84 MiB/s |

The first never left its least window, as more than 4% of pieces are that late with no load at all. The second gives the
flood too much. The third is kept, and **misses the target of 2x on limited disks**. There the least window, which is
reckoned from the tail, still allows 84 MiB/s; and we think, without having measured it, that much of the quiet tenant's
tail is the wait behind one 128 KiB checkpoint write. Those are the two things to try next.

**Two mistakes.** With a least window of one piece, a cluster that was slow for other reasons (30 ms) gave a volume
1 MiB/s, less than it was being offered, and its large requests waited 10 s for as long as the load lasted. The least
window is now a rate, about 32 MiB/s. And sixteen floods with nobody else present yielded to one another, since each
counts as a tenant until it has been going for 8 MiB. Commands of 256 KiB or more now never count.

## The window ran away

The guess about checkpoints was at most a small part. Writes that drain a checkpoint are now no longer than its depth
allows, 32 KiB while it is on time, and on a quiet machine the quiet tenant still saw 2.0x. Pieces of 16 KiB gave 1.24x (one
run each). But on a busy machine it saw 13x, before and after, while the flood got 140 MiB/s.

A trace of the window showed why. The least window was a rate times the unloaded tail, and that tail was learned in the least
window. Noise lengthened the tail, which widened the window, whose own queue lengthened the tail: within a second it stood at
4 MiB, with "unloaded" at 100 ms. That was probably the 2x to 9x of the earlier runs too. The least window is now reckoned from
the *quickest* piece, and the tail may be at most three times that. On a busy machine, one run each:

| | quiet volume's p99 | the flood |
| --- | --- | --- |
| before | 13x | 140 MiB/s |
| from the quickest piece; late beyond 1.05 times the tail | 1.1x | 19 MiB/s |
| **the same, late beyond 1.2 times, in steps of 3% and not 10%** | 0.9x | 35 MiB/s |

That went too far on a swamped host, where the quickest piece takes 0.3 ms and most take 20: a fault test found a volume held to
1.5 to 7 MiB/s. So the window also allows 16 MiB/s at the pieces' *mean*. Unlike the tail, the mean cannot feed itself unless
the cluster delivers less than that.

**The runaway had been hiding a worse fault.** An ordinary tenant with 15% of its requests large goes 8 MiB without a break
now and then, and always after a stall. It was then taken for a flood, held below its own load, and so never had a break
again: its p99 went to 5.6 s. We first let it have several times its usual rate. That failed (11 s), since on a busy machine a
piece takes many times the quickest. So it is no longer taken for a flood at all: each small command takes 256 KiB off the run,
and a run must be as long as two seconds of the volume's usual traffic. The same test then gave 196 ms, as the old code did (182).

A volume that offers only large requests, open loop, with never a 3 ms break, *is* a flood by this rule, and is held back.

A flood of small requests still does not yield. From outside it cannot be told from a hot tenant near the cluster's peak, and the
fault above shows what a wrong guess costs.

## Does it yield too much?

With the quiet volume at 0.99x and the flood at 45 MiB/s, it seemed so. It does not. On a quiet machine of 32 cores, four clusters at once, 13 s of flood, two runs of each:

| late beyond | tail at most | piece | plain disks | disks limited to 200 MiB/s |
| --- | --- | --- | --- | --- |
| **1.2 times the tail** | 3 times the quickest | 16 KiB | 1.1x, 1.6x; 50 MiB/s | 1.4x, 1.5x; 42 MiB/s |
| 1.5 | 4 | 16 | 1.4x, 1.4x; 72 | 1.8x, 1.9x; 56 |
| 1.5 | 8 | 16 | 1.6x, 2.5x; 69 to 109 | 2.0x, 2.5x; 66 |
| 2 | 5 | 16 | 1.7x, 2.8x; 75 to 112 | 1.9x, 2.3x; 54 to 70 |
| 1.2 | 3 | 32 | 1.3x, 1.4x; 77 | 1.8x, 1.8x; 74 |
| 1.5 | 4 | 32 | 2.1x, 2.4x; 112 | 2.5x, 2.5x; 94 |

Twice the bandwidth breaks the target of 2x, and half as much again leaves no room for a noisy host. The first row stays.

We thought again about floods of small requests, and built nothing. The only sign of one is that it always has many in flight. So has the hottest volume of a skewed, open-loop load near the peak, and once held below its load that
would never stop being a flood.
