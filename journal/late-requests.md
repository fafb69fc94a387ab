# Why the brake broke promise 5

**The problem.** With [the brake of own harm](own-harm.md), tenants' p99 was 2.1 times its baseline beside a rebuild on flash, and up to 2.7 times beside a last copy. The brief makes no exception for a last copy.
Our guess was that two limits were too loose. Lowering them changed little.

## The causes

Nodes were made to print their own percentiles, on real processes. Six clusters ran at once on 32 cores, which was too many: most baselines were noisy, so only each node's own figures are used here. [The patch](patches/late-requests-trials.patch) has the switches.

1. **Small operations were let in by their bytes.** A source reads up to sixteen pages of checksums for each chunk. On a weak disk each takes as long as 25 blocks, and was charged as three. So a window for three slices let in thirty reads.
   The p99 of the source's background operations was 25 to 32 ms, against tenants' usual 9, even with the brake at its floor.
2. **A request is later than any one of its disks.** On flash the destination's appends had a p99 of 2.6 ms and the limit was 3.6, so the brake was slack. Its requests' p99 was 4.5 ms, against the usual 1.95.
3. **A last copy's rests did not slow it.** Each rest was for one place in the window. The disk then answered sooner, so the window grew until it had as many places busy as before. At the brake's floor it still moved 89 MiB/s on flash.

## What was built

- An operation of background work takes at least as much of the window as any operation takes of the disk's time. The line that counts the disk's channels already had that time as its slope.
- The node also judges the requests that it leads, against their own lateness in calm. It rests where 0.6% take over 1.9 times the usual p99.
- A last copy waits for its turn like other repair, with sixteen times the least share, unless there are floods, a standing queue or no quiet tenants. The rests and their looser limit are gone.

These are **simulated,** one draw each, by `examples/busy`. Each is MiB/s, and p99 against its baseline.

| | as it was | the first change | all three |
| --- | --- | --- | --- |
| a last copy on weak disks at 40% | 27.5; **2.72** | 29.0; 1.66 | 23.4; 1.46 |
| a last copy on flash at 48% | 119; **2.06** | 131; **2.00** | 108; 1.62 |
| a rebuild on flash at 48% | 41; 1.58 | not run | 89; 1.47 |

The second and third changes were not timed apart. The simulated rebuild at 80% of weak disks' peak, which had been expected to fail, now keeps the promise on its one draw.

**The simulator had hidden all this in two ways.** Its disks let operations and bytes pass side by side, and its chunks had been written in order, so that each had two pages of checksums. With that order the first row was 37; 1.78.
