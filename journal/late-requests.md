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

The second and third changes were not timed apart.

**The simulator had hidden all this in two ways.** Its disks let operations and bytes pass side by side, and its chunks had been written in order, so that each had two pages of checksums. With that order the first row was 37; 1.78.

## Weak disks at four fifths of their peak

**This case, own-7, is not mended.** After these changes `on_slow_disks_at_four_fifths_of_their_peak` passed on its one draw, and we wrongly made it an ordinary test. With [the reports of stops](stops.md) it gave 2.01.
We guessed that the probes which follow a node's report of its own disk were to blame, and tried sending that report only in fleets of 256 nodes or more.

Each figure is p99 against its baseline, in the worst 10 s and then in the 2 s after the rebuild. They are from `examples/repair --hardware slow --cases rebuild --loads 80 --chunks 6 --seed N`.

| seed | as it is | with no report of a node's own disk |
| --- | --- | --- |
| 0, the test's | 2.01; 1.94 | 2.07; 1.85 |
| 1 | 2.17 | 2.10; 1.89 |
| 2 | 2.20; 2.20 | 2.15; 1.94 |

That gains nothing beyond chance, so it was dropped. Eight such disks are near twice the baseline of nine with no repair running, which leaves a brake almost nothing to give.
The test is again expected to fail, with the same limit. It now demands that of seed 1 as well as seed 0, so that one lucky draw does not pass for a cure.

## On real processes

The rig is that of [the brake's page](own-harm.md#on-real-processes). Four clusters ran at once on 32 cores, in release builds without LTO, with 2634415c and the new build side by side. Each repair was watched for 10 s, and every answer was right.
The new build also had other changes since that commit. Every run is given. The host was noisy in the third of the last copies on flash.

| | MiB/s before | now | target | p99 before | p99 now |
| --- | --- | --- | --- | --- | --- |
| a rebuild on flash at 48% | 83, 86, 83 | 79, 77, 81 | 95 | 1.9, 2.0, 1.6 | 1.6, 1.5, 1.5 |
| a last copy on flash at 48% | 127, 126, 105 | 105, 100, 45 | 150 | 2.0, 2.2, 1.5 | 1.5, 1.5, 1.3 |
| a last copy on weak disks at 40% | 29, 30, 28 | 30, 25, 27 | 40 | 2.4, 2.7, 2.1 | 1.7, 1.6, 1.4 |
| a rebuild on weak disks at 70% | 11 to 14* | 10.6 | 12 | | 1.7 |
| on flash at 84% | 32 to 35* | **18** | 37 | | 1.3 |
| on fast disks | 167 to 283* | **121** | 450 | | 1.3 |
| a last copy on fast disks | 476 to 525* | **279** | 700 | | 1.3 |

\* These are from the earlier page, and were not run side by side.

**The promise is kept in these runs, and every rate misses.** The bold rows have lost about half, with room to spare in p99. A node's usual p99 errs low, and leaves out the gateway's own time: on fast disks it was 1.15 ms where tenants had 1.5 to 2.
So we think that the requests' limit is too tight there. The next trial is 2.2 in place of 1.9.

**What bounds the rates.** On flash it is operations. The destination did 2,670 writes of checkpoints, 1,410 appends, 350 reads and 1,390 of repair in a second, of the 6,000 that it has. So only fewer of the first two would gain much.
On fast disks the window kept one slice of 128 KiB at a disk that was a third busy. A longer queue whenever the brake is slack gave 269 for 211, and 146 for 121, in one run each. Processor time was not measured.

**A fault that this brought.** In three of those six last copies a quiet tenant waited 0.3, 1.5 and 4.8 s. By reading, the first stalled group in a node's queue took every turn, so small ones waited for the big one. They now take turns.
That was mended after these runs, and has been played only in the simulator.
