# Even checkpoints, and as many appends as the disk has channels

**The problem.** On flash at 84% of the peak, 15 of the 21 operations at a disk were checkpoints' writes. A checkpoint had to end within three quarters of a generation, so it asked for a third more than its mean.
The journal kept four small appends in flight, which on a disk that serves in turn only use up operations. But a constant of one or two would cost latency on a disk with many channels.

**What was built.** A checkpoint is spread over the whole of the next generation. The node fits a line to each append's latency against the operations that it found at the disk (`scheduler/channels.rs`).
The intercept over the slope is how many the disk serves side by side, and the journal keeps that many small appends in flight, from one to four. With no slope it keeps four, as before.

We did not take the mean latency over the unloaded one. A disk with many channels and uneven latency looks busy by that measure, and so does one that has just turned slow.

These are healthy p99s of real processes in milliseconds, with four clusters at once on 32 quiet cores, and the two builds in turn.

| disks and load | 524804dc | now | target |
| --- | --- | --- | --- |
| flash at 84% of its peak | 23.7, 23.7, 22.3 | 5.0, 5.0, 4.7 | 7 |
| weak disks at 70% | 35, 38, 38 | 11.2, 11.2, 11.2 | 25 |
| flash at 48% | 4.7, 3.3, 3.3 | 2.4, 2.1, 2.1 | |
| fast disks at the same rate | 3.1, 1.3, 1.2 | 1.6, 1.2, 1.3 | no worse |

The host was noisy in the older build's first run. Trial builds gave up to 7.5 ms on flash at 84% while it was so.

In traces the count was 1 or 2 on flash, mostly 1 on weak disks, and 8 or more on fast ones, whose true figures are 2.2, 1.5 and 6.

**Not measured.** The two changes were not timed apart. An earlier trial with constants had 6.6 to 7.9 ms on flash, and 22 to 40 on weak disks. No real disk with many channels was timed, and neither was the peak.
