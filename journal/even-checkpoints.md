# Even checkpoints, and as many appends as the disk has channels

**The problem.** On flash at 84% of the peak, 15 of the 21 operations at a disk were checkpoints' writes. A checkpoint had to end within three quarters of a generation, so it asked for a third more than its mean.
The journal kept four small appends in flight, which on a disk that serves in turn only use up operations. But a constant of one or two would cost latency on a disk with many channels.

**What was built.** A checkpoint is spread over the whole of the next generation. The node fits a line to each append's latency against the operations that it found at the disk (`scheduler/channels.rs`).
The intercept over the slope is how many the disk serves side by side, and the journal keeps that many small appends in flight, from one to four. With no slope it keeps four, as before.

We did not take the mean latency over the unloaded one. A disk with many channels and uneven latency looks busy by that measure, and so does one that has just turned slow.

These are healthy p99s of real processes in milliseconds, with four clusters at once on 32 cores. The host was noisy in the second and third runs. The older figures are from another day's runs of the same rig.

| disks and load | 524804dc | now, in three runs | target |
| --- | --- | --- | --- |
| flash at 84% of its peak | 21 to 24 | 5.6, 7.5, 7.5 | 7 |
| weak disks at 70% | 35 to 53 | 12.5, 12.5, 11.8 | 25 |

In traces the count was 1 or 2 on flash, mostly 1 on weak disks, and 8 or more on fast ones, whose true figures are 2.2, 1.5 and 6.

**Not measured.** The two changes were not timed apart. An earlier trial with constants had 6.6 to 7.9 ms on flash, and 22 to 40 on weak disks. No real disk with many channels was timed, and neither was the peak.
