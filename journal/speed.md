# Speed: what was tried after the baseline

The figures here guided decisions, and are single runs of 2 s: nine nodes, 16 volumes, fio at depth 32,
disks in memory, on quiet 32-core AMD EPYC virtual machines. Two such machines differed by a quarter
with the same program, so only figures within one table compare. The final ones, beside Ceph's, are in
[docs/results/performance.md](../docs/results/performance.md), and the starting ones in [baseline.md](baseline.md).

## Where the time went

A profile of the nodes at peak writes was flat: a quarter in the kernel's copies to the disk file and
its page lookups, a tenth in our one copy into the journal's buffers, a twentieth in AES, and no
protocol function over 1.6%. Every large item was a wait for cold memory. In the gateway three quarters
was the kernel, and 30% was just waking other threads. At depth 1 a write is six wake-ups and little else.

## Steps that were kept

| step | commit | what it changed |
| --- | --- | --- |
| a prompt disk's operations start on the node's thread | `b3e1514` | on a real disk, reads for each core 4,900 → 9,300 in a prototype, but see below |
| TLS records sealed and opened in place | `1b851f8` | see [tls-records.md](tls-records.md) |
| the next journal buffer is prefetched | `67e9290` | that copy's share of a node's profile 11.3% → 8.4% (a busy Xeon) |
| lanes poll, and batch | `67e9290` | the next table |
| the asked node polls too | `14fecea` | depth-1 write 391 → 354 µs, in a prototype that polled for every lone write |

| | sleep until an input | poll and batch |
| --- | --- | --- |
| write at depth 1 | 440 µs | 391 µs |
| read at depth 1 | 204 µs | 157 µs |
| gateway's CPU for a write at peak | 27 µs | 16 µs |
| writes for each core | 10,700 | 12,100 |
| writes a second | 137,000 | 135,000 |
| p99 at 300,000 a second, open loop | 6.7 ms | 4.5 ms |

Polling costs CPU: the gateway's share of a depth-1 write rose from 97 to 338 µs. So it starts only
after 16 requests in lockstep, which tenants arriving at random do not produce.

## Wrong guesses

**Poll everywhere.** Every thread polling for 200 µs before it slept made a depth-1 write *slower*, 602 µs
against 510, at three times the CPU. The node that polls is seldom the one that gets the next request,
and a trace showed that a thread is often put on the core of whoever woke it. Polling now yields, and is
done only by a thread that is owed an answer.

**Batch for 100 or 200 µs.** No effect at all, in lanes or in nodes. A busy lane's turn, with a write and
a read for each of 13 sockets, already lasts about that long. It took periods near a millisecond, which
are harmless only when requests queue for longer anyway. So the period follows the number of writes in
flight and is zero below 48. We also expected the larger batches to make nodes cheaper. They did not:
65 µs before and after.

**More lanes.** Eight instead of four took reads from 341,000 to 482,000 a second, but writes for each
core from 12,100 to 9,600, and did nothing for the open-loop tail. 1 MiB reads rose only from 2,800 to
3,100 MiB/s. Four stays the default.

**That the real disk's gain would survive its safeguard.** The prototype started operations on the node's
thread whenever fewer than 64 were in flight. What landed also demands that none be 10 ms old
([io-runtime.md](io-runtime.md)), and the final run is back at 5,700 reads for each core. The likely cause
is that a saturated disk's queue is itself that long. So it was: [real-disk.md](real-disk.md) has the proof
and the cure.

**Fewer journal writes in flight**, to spare a real disk its flushes. Peak writes were 27,400 a second
with four, 26,300 with two and 17,800 with one, and the open-loop p99 was no better.

**Another allocator, or another congestion control:** nothing. See [io-runtime.md](io-runtime.md).

## Several cores for one node

Sharding a node by group would split its journal, and with it the group commit. Couriers instead take
TCP and TLS off the node's thread, which keeps all the state.

| | no courier | one courier |
| --- | --- | --- |
| peak writes, four lanes (an earlier commit, on the slower machine) | 108,000 | 149,000 |
| their p99 | 19.8 ms | 7.4 ms |
| peak writes, eight lanes | 132,000 | 169,000 |
| writes for each core | 9,600 | 8,200 |
| write at depth 1 | 391 µs | 502 µs |

A node gains a third from a second core, and every request pays two hand-offs. So couriers are for a node
that fills its core, and are off by default.

## Large reads

We had blamed the gateway's lanes, but twice as many gained little, so we looked at the nodes. Nearly a fifth of
their time (on a busy Xeon) was copying, and each payload was copied into its link's buffer. A large one is now sealed from where it lies (`f9f7d1a`).
1 MiB reads in MiB/s, in a prototype:

| | copied | sealed in place | and glibc told to keep its memory |
| --- | --- | --- | --- |
| four lanes | 2,550 | 2,710 | |
| eight lanes | 3,210 | 4,130 | 4,560 |

Four lanes stay the default, for the sake of writes for each core. The last column (`MALLOC_TOP_PAD_` of 16 MB, and
`MALLOC_MMAP_THRESHOLD_` of 4 MB) was left: a node has only 48 MiB at scale.

## The comparison at 14d3632

Before the work in [real-disk.md](real-disk.md); the worst of three, against Ceph's median. The next comparison, at `0fe9107`,
is in docs/results/performance.md. Its best runs at depth 1 in memory equal these, and its worst are half as slow again. We did not run
the two commits side by side, so cannot say that all of that is noise.

| | in memory | on the real disk |
| --- | --- | --- |
| for each core: writes, reads, 70% reads | 19.0, 7.3, 14.9 times | 8.6, 1.08, 4.9 times |
| depth 1: write, read | 281, 151 µs (0.17, 0.41) | 750, 276 µs |
| peak writes, reads | 141,000, 342,000 | 23,800, 45,100 |
| peak reads with a tiny checksum cache | | 25,200 |
| open-loop p99 | 3.2 ms at 300,000 | 5.7 ms at 30,000 |
| 1 MiB reads | 2,800 MiB/s | |

## What would come next

Backups that answer the gateway directly would save one wake-up of a write's six, and a third of the
primary's messages. That changes when a write counts as committed, and we left it.
