# Keeping a flood away from a quiet tenant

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

**Not done.** A flood of small requests does not yield, because it looks like any busy tenant. A limit on the volume is
the remedy.
