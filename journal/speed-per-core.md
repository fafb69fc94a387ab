# More work from each core

The aim was half as much again as `f130ff7` from each core, with disks in memory, and large requests as fast as Ceph's. The results are in
[docs/results/performance.md](../docs/results/performance.md). The figures here only guided the work. They were taken on eight cores of a **busy** 32-core
Xeon virtual machine, with nine nodes and 16 volumes at depth 32, as the median of a few alternate runs of 1 to 3 s. Such runs differ by 10%
and more, and the machine has no cycle counters, so we compared processor time for each request.

## Where the time goes

A write cost 82 µs: 11 in the gateway and 70 in three nodes. The profile of a node is flat.

| a node at peak writes | share |
| --- | --- |
| the kernel's writes to the disk file: six blocks for each write, each to a cold page | 25 to 30% |
| sending and receiving, and the wake-ups that sending causes | 20% |
| copies, encryption and checksums | 11% |
| everything else, of which no function is over 2% | 40% |

Nearly every hot instruction is the first to touch some cache line. A node streams about 20 KiB through its cache for each copy of a write,
so a group's state is cold again by its next request. At 4,000 requests a second a request costs about 300 µs, in the four wake-ups that
its path needs, and over a quarter of that is the sender's interrupt to the sleeper's processor.

## What was kept

| | before | after |
| --- | --- | --- |
| freed memory is kept (`runtime/src/heap.rs`): a 4 KiB write; a 1 MiB write | 96 µs; 7.9 ms | 92 µs; 7.1 ms |
| and the heap is in huge pages (both measured through glibc's own settings) | 92 µs; 7.1 ms | 83 µs; 6.2 ms |
| one code unit, with full link-time optimisation: a write; a read | 105; 27 µs | 93; 23 µs |
| a lane's writer thread: 1 MiB reads through one lane | 850 MiB/s | 1,350 MiB/s |
| one copy of a payload, into a pool of pages (`wire/src/buffer.rs`): a write; a read | 87; 21 µs | 86; 20 µs |

**Huge pages** were the surprise, since an earlier try on another machine had shown 2%. Asking for them when memory is first touched would
have been a bad mistake: a fresh one took 6.5 ms here, because the hypervisor supplies it in 512 pieces. So a thread of its own gathers memory
that is already in use. A thread that touches a page while it is copied waits about 1 ms, which is why only a busy daemon does it, once.

**The writer** was chosen over eight lanes, which cost a tenth of the writes for each core ([speed.md](speed.md)). Nearly half of a lane's time for
a large read was the write to the guest's socket. With a threshold of 24 KiB in place of 128, one volume of small requests fell from 82,000 to
72,000 a second, so small replies stay on the lane.

**The pool** was expected to save 7% of a node's time for a write, and saved nothing: the copy and the prefetch that it removed came back as
misses on each page's reference count. It stays because reads gain a little, no block pins a slab, and a large write reaches a real disk without
the further copy that direct I/O needed. That last gain has not been measured.

## What was rejected

**Mapping a disk file that is in memory,** and writing it with stores that bypass the cache (`3f80cfa`), was the largest gain of all: a write fell
from 81 to 66 µs, and the mix from 49 to 41. But it speeds no real disk, and files in memory are only our way to measure the rest. It also counts
the whole disk as the node's memory (3.9 GiB over nine nodes, against 0.5), and turns a file that shrinks into a crash.

**mimalloc** gained no more than huge pages give glibc's allocator, and took an idle node from 15 to 32 MiB.

**Making a busy node wait 100 µs between turns, or poll for 30 µs before it sleeps,** changed one volume's cost by 1% (24.3, 24.6 and 24.2 µs, on
four nodes).

**Moving the alarm when its deadline recedes.** We guessed that the transport's timer woke each thread once more for each request. The count
was 4.7 wake-ups a request without the change, and 4.6 with it.

**Acknowledgements batched across groups** were not built. All that a turn has for one peer already leaves in one datagram, and encoding and
decoding every message together are under 4% of a node's time.

## What other changes cost

- The detector drops nodes at the closed-loop peak, with no fault, when they are short of processors: 15 to 50 epochs a second on these
  cores, against none at `f130ff7`. Each begins new intervals, and makes the members retain entries.
- The scheduler at first cut peak writes to a quarter. We blamed its window for checkpoints, which times an operation until the node's next turn,
  and wrote a cure. A log then showed no arrears at all, and every node *contested* for the first second of each run. A flood's first request
  is alone, so it passed for a quiet tenant's, and all floods gave way to it. A volume now loses that claim once it is seen to be a flood.
- fio's completion latency leaves out the time in which it submits. When the gateway took fio's core, a write at depth 1 seemed to take 17 µs.
  `bench/compare` now reports the whole latency.

## The result

On a quiet EPYC, `060a7d8` did 0.89 of the baseline's writes for each core and 0.95 of its mix, so the aim was missed by far. The gains above add up
to more than a quarter on the busy Xeon, and we expected to end ahead. We did not measure them one by one on the quiet machine, where they may be smaller:
huge pages had shown only 2% on an EPYC before. Datagrams, segments, retained entries, layers, the detector and the scheduler all joined the path meanwhile.

Two losses showed only in that last run, and their causes are not known. 1 MiB writes fell to 0.73 of the baseline's. And at 200,000 requests a second
in open loop, p99 was 178 to 798 ms while the median was unchanged, so a few requests are held for long. The scheduler's window for heavy volumes
and the detector's drops are the suspects, since each did harm at the peak on the busy machine. Run that rate with each turned off before anything else.

## What would come next

Each of these is worth 2 to 4% of a node's time: loose checksums found without a tree; one lookup of the index for each write, in place of three;
a large write kept as one run, and not as 64 blocks; and sealing a datagram straight from its payload. Half as much again needs fewer bytes
or fewer hops: a block written once and not twice, or backups that answer the gateway directly. One volume is held to one lane, and would need several.
