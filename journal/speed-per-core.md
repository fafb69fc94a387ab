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

## The first result, and why it was a loss

On a quiet EPYC, `060a7d8` did 0.89 of the baseline's writes for each core, 0.95 of its mix and 0.73 of its large writes. The gains above add up
to more than a quarter on the busy Xeon, and we had expected to end ahead. One more run there, of 2 s for each job, printed the map's epoch beside each figure.

| with no fault | `f130ff7` | `c4772ed`'s code |
| --- | --- | --- |
| epochs in a fill with 1 MiB writes | none | about 200 |
| epochs a second at peak writes, and at 200,000 requests a second | none | 8 to 20, and 13 |
| the largest node | 41 MiB | 120 to 172 MiB |
| a 4 KiB write, in runs with epochs and without | 71 µs | 81 to 86 µs, and 71 to 77 |

Healthy members that were merely busy were being dropped as lagging. Each drop begins new intervals, has the others retain entries, and ends in
a catch-up. That was most of the loss, and all of the memory: with `isolation` off the same node stays at 36 to 49 MiB. We had suspected the
scheduler as much. The cure is the [reflex](reflex.md)'s. Two changes bound what is left. A small disk retains 16 MiB and not 64, since it is soon
caught up without entries. And a daemon that has been calm for two seconds gives its freed memory back: after that fill, nodes fell from up to
84 MiB to 27 to 33, and the gateway from 93 to 41 (a busy machine).

## Fewer turns

At 200,000 requests a second a request costs 62 µs, and at 400,000 it costs 32, because every thread is busy at both rates: it takes
smaller turns when it can. So we expected much of making nodes wait between turns, as lanes did. These are fixed periods, for nodes
and lanes alike, on the quiet EPYC. Each is one run of 2 s, and gives thousands a second and then µs for each.

| period | none in nodes | 0.1 ms | 0.2 or 0.3 ms | 0.4 ms | 0.7 or 0.8 ms |
| --- | --- | --- | --- | --- | --- |
| the mix, in memory | 284, 45 | 293, 44 | 263, 48 | 232, 45 | 184, 43 |
| one volume, in memory | 121, 47 | **145**, 45 | 122, 46 | 110, 42 | |
| reads on the real disk | 141, 65 | | 145, 50 | | 134, **36** |
| writes on the real disk | 25, 198 | | 26, 179 | | 25, **149** |

**In memory the guess was wrong.** A period buys nothing there, because a closed loop bounds the batch. Nine nodes and four lanes are 144 pairs,
each of which has a datagram in nearly every turn, and 512 requests last three or four turns. That is about one datagram for each request, whatever
the period: we counted 1.1 without one and 0.9 with the longest. Longer turns only make fewer requests.

On a saturated disk the requests stand in a queue for many turns, and that time is free. So the period is a third of what reads have
lately taken beyond a millisecond, or a sixth for writes (`gateway/src/tempo.rs`), which gives the best column of each row above. The lane
tells it to the nodes, since only the lane knows that a tenant has a deep queue. The old rule batched even with a quiet tenant on the lane. Now one such
request ends batching for half a second.

| wrong guess | what showed it |
| --- | --- |
| that 10 ms of answers show whether a lane has a queue | a saturated disk answers in bursts. Some lane always saw none, and nodes take the shortest period. It now remembers eight windows |
| that 2 ms would save more than 1 | datagrams for a write fell only from 3.0 to 2.8, and the disk did fewer writes |
| that depth 1 was slower because of the transport | the lane slept for 0.5 to 0.75 of the reads in slow runs, and 0.06 in fast ones. A guest counted as in lockstep if it came back within 150 µs, but while the lane sleeps that time includes the lane's own wake-up. So a lane that had stopped polling could not start again. It is now 300 µs |

## Smaller things

- **The cipher.** On that EPYC, which lacks AVX-512, AES-GCM was 10% of all time for small writes and 21% for large. AWS-LC has no vector code for
  such processors, and `ring` has. With AVX-512 `ring` is the slower, 464 ns against 321 for a block, which is 1% of a small write and 4% of a
  large one. We took that loss over keeping two ciphers.
- **Dirty blocks and loose checksums** are found through a mask for each extent (`store/src/sparse.rs`), the index through sorted rows, and groups
  through a hash table. For large writes the store's share of the profile fell from about 9% to 5%, though only the second build had link-time optimisation. For small ones it hardly moved: the cost was
  never the search, but the first touch of the memory where it ends. The rows of checksums at first never shrank, and the aged store's
  memory rose from 649 to 1,460 MiB before we saw it.
- **Receiving** takes about 128 KiB in a call, where it took up to 1 MiB, which is twice that processor's second cache. It was not measured alone.

## The result

[The figures](../docs/results/performance.md) are of `31c758a`. The losses are nearly mended, and no aim for speed is met. On a real disk, reads for each
core are 1.62 times the baseline's and writes 1.12. In memory, writes are 0.96 and the mix 1.02. One pair of runs on the busy machine had shown 1.21 and 1.25,
and we believed it. Three more pairs gave 1.12 and 0.97 with `isolation` off, and 0.97 and 0.92 with it on.

This is where a write's time goes now, over all daemons, on the busy Xeon with `isolation` off.

| | share |
| --- | --- |
| the kernel's six writes to cold pages of the disk files | 22% |
| UDP in the kernel, with the wake-ups that it causes | 17% |
| the guest's socket | 7% |
| sleeping and waking | 4% |
| sealing, checksums and copies of payloads | 8% |
| the store's own code | 13% |
| the allocator | 3% |
| all the rest of nodes and lanes | 26% |

Half is the kernel's. To gain half as much again, two thirds of our own code would have to go.

| miss | cause |
| --- | --- |
| writes and the mix for each core | the profile above, and a datagram for each request that no batching removes. The vector cipher should have given 5% on the EPYC, and does not show. The daemons still grow by 170 to 240 MiB at peak writes, against the baseline's 40, so members are probably still dropped there. That run did not record the epoch |
| the open-loop rate | a write waits for a turn at five threads, and a turn is as long as its requests are costly. So it follows the cost of a request |
| one volume | its lane fills a core, and 40% of that is the guest's socket |
| 1 MiB requests | a node has one thread, and Ceph uses twenty cores. For each core, Ballast's writes are about 1.4 times Ceph's best, and its reads 0.7. Eight lanes had raised reads by a fifth, at about a sixth of the writes for each core |
| a read at depth 1 | the medians of the runs are 171 µs against 159, and the two ranges overlap. On the busy machine a lone read cost a node up to twice the baseline's user time. We did not profile that |
| reads and writes for each core on a real disk | batching took away wake-ups, but not the 16 to 23% that is submitting to the disk. A write still needs about three datagrams, since so few writes share a turn. Each completion also interrupts a node that waits for its next turn, which is 3% |
| 30,000 a second on the real disk | [fio alone does no better](real-disk.md) on that disk |

| design | verdict |
| --- | --- |
| a lane with no time to spare hands 32 KiB of replies to its writer, and not only 128 (`442cfa0`) | built, and removed. One volume did 94,000 to 123,000 a second with it, and 123,000 to 137,000 without. The runs with it also had `never-poll`, which a deep queue does not use |
| io_uring for the sockets | not built. It would save the entry to the kernel, and no part of the network's work. A turn already makes one call to send and one to receive |
| writing a block to its extent as soon as it commits, while it is still in the cache | not built. It might save 9%, but a hot block would be written every time, and neighbours would no longer share a write. That costs operations on a real disk under uneven traffic, which is the main job |
| deferring io_uring's completions until the node asks, with a registered file (`d1fc7c9`) | built, and removed. On eight cores of a busy machine a write cost 157 and 157 µs with it, and 153 and 155 without. Reads were 32 and 34 against 28 and 33. The kernel's flag for waiting work can also stay set with none waiting, and our first loop on it hung the node |
| registered buffers | not built. All that they save is pinning pages, which is 2 to 3% of a write on the real disk and about 1% of a read. The pool would have to be one locked range, of the journal's size |

## What would come next

Find out first whether members are still dropped at the peak. After that, half as much again needs fewer bytes or fewer hops: a block written once
and not twice, or fewer pairs of threads that talk to each other. One volume would need several lanes, and large requests a second thread in the node.
