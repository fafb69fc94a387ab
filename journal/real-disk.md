# Small I/O on a real disk

**The problem.** With nine nodes on files of one virtual disk, peak reads were 40% of the disk's, p99 stayed under
2 ms only to 4,000 requests a second, and a lone write took 750 µs. Nobody knew why.

Figures are single runs of about 2 s on quiet 32-core EPYC virtual machines, unless marked. A row of variants comes from
one prototype with switches, restarted on the same disks. The machines differ, so only figures within one table compare.
Times inside the kernel are from its `block`, `workqueue` and `io_uring` trace events.

## The yardstick

The disk is virtio with one queue, one interrupt, 128 tags and no FUA, under ext4 without a journal. For fio alone:

| | a second | p50 / p99 |
| --- | --- | --- |
| reads from nine jobs, 8 deep each | 126,000 | |
| 57 deep each, as in our peak | 91,000 | |
| the same, on io_uring's workers | **38,000** | |
| random writes | 90,000 | |
| one durable 8 KiB append | | 177 / 309 µs |
| three at once | | 240 / 428 µs |
| the reads, appends and checkpoint writes of 4,000 requests a second, 70% reads | | append: 313 / 716 µs |
| those of 16,000 | | append: 1,036 / **2,932** µs |
| those of 30,000 | only 18,000 of 27,000 appends | append: 1,875 / 4,177 µs |

So the store asks little that it need not: a write is three appends, fewer when they batch, and three later writes in
place. At the peak of 35,000 writes a second the disk does 96,000, which is all that it can. `bench/disk-floor` repeats
the simpler rows.

## Reads: a safeguard that fed itself

An operation went to a kernel worker if any in flight was 10 ms old. With 512 reads outstanding one hiccup is enough.
Workers then hold the disk to 45,000 a second, at which the mean read takes 11 ms, so it never ends. In one trace 27,167 of
27,579 reads went that way.

Now the surplus waits in the node (9eadf63), and the rule for workers is as it was.

| window for reads | reads a second | for each core | peak writes |
| --- | --- | --- | --- |
| none | 39,500 | 5,800 | 28,500 |
| 12 | 108,000 | 13,800 | 35,300 |
| **24** | 118,000 | 13,500 | 33,500 |
| 64, with which nine nodes exhaust the tags | 93,000 | 15,000 | 32,200 |

The idea left in [speed.md](speed.md), to call a disk hung only when nothing completes, was dropped on paper. A slow disk
completes things while its queue is full, and would block the node. A fixed window would starve a slow disk with many
channels, so an operation leaves its window after 10 ms.

To check the safeguard we stalled a disk for 3 s at peak load, beneath ext4 on a loop device, and sampled the node's
thread every millisecond (a busy machine). With a disk each, it was never blocked, before or after. With three nodes on
the one disk it was blocked for all 3 s before, and not after. That was one run each, and the windows of several nodes can
still fill a queue.

## The tail: one processor finishes every write

Linux 6.18 finishes each asynchronous direct write on a kernel thread of the processor that was interrupted. For a durable
write that thread goes on to write the inode, to send a flush through a second thread, and to wake the node. At 16,000
requests a second, p50 / p99:

| a write in the device | its wait for that thread | a flush in the device | the whole append | that processor |
| --- | --- | --- | --- | --- |
| 104 / 338 µs | **365 / 1,855 µs** | 63 / 255 µs | 1,018 / 2,693 µs | 84% busy |

The open-loop p99 in ms, and the median of a lone write, in two rounds:

| | 8,000 a second | 16,000 | 30,000 | depth 1, µs |
| --- | --- | --- | --- | --- |
| with the windows | 2.28, 2.18 | 2.94, 2.70 | 6.2, 4.0 | 799, 782 |
| and nodes kept off that processor | 2.29, 2.07 | 3.45, 2.43 | 5.2, 4.4 | 815, 668 |
| and **polling while an append is in flight** | 1.61, 1.72 | 2.06, 1.95 | 4.5, 3.3 | 659, 627 |
| instead, no wake-up for a checkpoint's writes | 2.01, 1.92 | 2.25, 2.47 | 3.5, 4.9 | 897, 684 |

A third round is left out: the host withheld 51 s of processor time from it, and p99 reached 66 ms.

**Polling** was kept (ac0c2e7). A node that is awake needs no interrupt from the busy processor, and loses no time
in waking. It costs a node up to a core at moderate load, so it is done only while nearly all appends take under 1 ms,
and only with eight processors or more. The prototype polled for 0.7 ms, always. Time spent so is left out of the node's
reports, or the detector would excuse a sick node as overloaded.

**Keeping off that processor** (c3536c8) took it from 43% busy to 32% at depth 1, but by itself did nothing for the tail
that we could measure. It stays because a node that polled there would hold up the thread that it was waiting for. We did
not measure polling without it.

**Not waking for a checkpoint's writes** needs a second ring and a timer. On top of polling its gain was within the noise.

## Wrong guesses

- *Unwritten extents, or the file system's journal.* The store's journal is written beforehand, and this ext4 has none.
  That is a cost of its own: without one, every sync writes out the inode if its time has changed, which it has every
  4 ms. A third of the appends paid that at 4,000 requests a second. A program cannot decline it. A block device has no inode.
- *Checkpoints in the way of appends.* Holding their writes back while an append was in flight made p99 at 16,000 worse, 5.0
  against 2.4 ms. Sending them eight at a time gave 3.4.
- *Blocking writes on threads of our own*, which bypass the kernel's thread: 3.5 ms, and 864 µs at depth 1 against 750. Two
  more wake-ups cost more than they save.
- *Finishing on the submitter's processor* (`rq_affinity = 2`). The busy processor fell to 47%, and p99 stayed at 2.8 ms.
- *Fewer appends in flight*, again. With polling, one instead of four gave 3.2 and 3.3 ms at 30,000 against 2.7 and 8.4, and
  was no better below that.

## What is left

The final comparison, at `0fe9107`, kept the gain in reads (102,000 to 125,000 a second) and in p99 at 30,000 (3.5 ms, from 5.7).
It did not bear out the prototype elsewhere: a lone write took 668 to 807 µs, and p99 at 8,000 was 1.6 to 2.2 ms. We had no
time to see whether the limits put on polling are why.

We did not reach 30,000 a second under 2 ms: the best run had 2.7 ms. That is half of this disk's peak for the mix, and
fio, which neither batches nor polls, does worse with no network at all. The same cluster in memory has a p99 of 0.9 ms at that
rate. Writing each block once would halve the disk's writes, but [costs more elsewhere](store-write-path.md). Nine disks with
queues of their own would not meet on one processor; we had none to try.

A read that misses the checksum cache is still two disk reads, so with a tiny cache the peak can be only half the disk's.
