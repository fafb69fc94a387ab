# The store's write path: twice in place, or once to a new place

**The problem.** Journalling a block and then writing it to its slot writes it twice. Writing it once to a
new place saves that, but needs a map of every block and a cleaner. The main job is small random writes,
judged by their tail.

**What was built.**

- *In place*: the journal, then the slot (8cfc7b8).
- *Append only*: batches appended to 4 MiB segments, with a greedy cleaner paced by the writes
  (`examples/measure/append_only.rs` in 8cfc7b8, removed in 2ffb64d). It was favoured: its whole map was in
  memory and never written out, and it had no logs or defence against damage. Against it, hot and cold
  blocks shared one log, which costs it under skew, and its cleaner had no tuning.
- *The mix* (dac77d9; figures at fdf976e): in place, except that an entry which fills an aligned 256 KiB
  segment goes once to a spare extent, and the commit exchanges the two.

**Figures.** The store alone, in simulated time, on a disk that serves one operation at a time at 200 MiB
and 20,000 operations a second. It is 4 GiB and 80% full unless marked. Every read is checked. Worst of
three seeds; `measure load` repeats them.

| | in place | append only | the mix |
| --- | --- | --- | --- |
| 4 KiB writes, 16 outstanding: a second | 13,030 | 7,000 | 13,010 |
| their p99 | 1.4 ms | 26 ms | 1.5 ms |
| bytes written, and read, for each byte | 2.3, 0 | 3.7, 3.7 | 2.3, 0 |
| the same, skewed: a second | 16,340 | 5,920 | 16,310 |
| the same, uniform, on a disk half full: a second | 13,090 | **17,000** | 13,070 |
| its p99 | 1.4 ms | 9.7 ms | 1.5 ms |
| 1,500 a second, 70% writes: write p99, p99.9 | 148, 232 µs | 710, 803 µs | 147, 215 µs |
| how busy that keeps the disk | 13% | 44% | 13% |
| 3,000 a second, skewed: write p99, p99.9 | 188, 285 µs | 878, 1,168 µs | 186, 262 µs |
| random 256 KiB writes, 4 outstanding | 92 MiB/s | 40 MiB/s | **185 MiB/s** |
| recovery: read from the disk | 39 MiB | 12 MiB | 41 MiB |
| memory at 10 TB | about the same as the mix | 27 GiB of map (computed: 12 bytes a block) | 627 MiB |
| recovery at 10 TB | about the same as the mix | 27 GiB of summaries (computed) | 389 MiB; 5.7 s on this disk |

**The choice** is the mix. Appending wins only on throughput and only on a half-empty disk, and half the
fleet is too much to pay. Its map would have to be paged at 10 TB, which puts two reads in series. It does
worst at light load, where each batch's header block is as large as its data and has to be cleaned too.

The mix takes the one thing that appending is good at. At 256 KiB the map is 4 bytes for each segment, and as
extents only change places there is no cleaner and no effect on free space. On nine real nodes sharing one
disk, on a busy machine, sequential 1 MiB writes went from 125, 138 and 154 MiB/s to 257, 333 and 327
(7bc100e, with spare extents off and on, in turn).

A large entry waits twice: for its extent, then for its record. Writing both at once was rejected on paper.
Recovery would have to verify the extent to tell whether the last batch was torn, and a later small write may
have changed it in place, so an acknowledged write could be judged torn.

**Wrong guesses.**

- *That four writes in flight are enough.* On disks that delay 30% of writes by 60 ms, 60 MiB/s of 1 MiB
  writes had a median of 662 ms. With 32 it was 126 ms (c6443fe). Small records still gather behind four.
- *That large writes would make checkpoints cheap.* They made them frequent. Each has a fixed cost of about
  six round trips, so they fell behind, the spare extents ran out, large entries went to the journal, and
  their checkpoints fell further behind. It happened with disks in memory too. A test of something else
  timed out, and counting each node's records by kind showed why. Now changes that take no room in the
  journal share a checkpoint when those are behind, a late checkpoint may go deeper, and there are more
  spares. Sixteen volumes on those slow disks went from 44 to 265 MiB/s (fdf976e; one run each, busy machine).
- *That every payload should be copied into aligned memory.* Copying was a quarter of a node's time under
  large writes. A large entry is held only until its commit, so it no longer is: the store's time for one
  fell from 48 to 27 µs. Small ones still are, or each would pin a network buffer until its checkpoint.

**Where a node's time goes** under 4 KiB writes at peak, with nine nodes in memory on a busy machine (2b40e48):
about 9% in the store's logic, up to 10% in that copy, and 16% in the kernel's two writes.
