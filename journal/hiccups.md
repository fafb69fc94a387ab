# Fewer false verdicts, and one excuse too many

*Superseded by [reflex.md](reflex.md).*

**The problem.** On machines shared with strangers, verdicts fell on nodes that nobody had touched. A disk that is slow for a tenth of a second and recovers looks, until it does, just like one that will not.

## Reproducing it

Mostly we could not. Four clusters, 42 nodes, on two cores, two of them on the real disk beside a writer that flushed 100 MiB every 3 s, gave no verdict in 12 runs of a minute. Nor did 12 more with each core taken away
for 5 to 150 ms twice a second (2bcddf8). Noise on one machine hits the peers too, and the rules allow for that. What they did not allow for is noise that each disk has *by itself*. So the figures
here are of a model (`examples/hiccups.rs`): each disk has a slow spell about every 20 s, of any length from 10 ms up to a limit.

## Patience from the past

Waiting longer always would cost every real verdict 100 ms, and the fleet's p99.9 has no such slack. So the monitor remembers, for about five minutes, the longest spell from which each disk recovered. The second longest among
the nodes is what a healthy disk may do here, and up to 70 ms of it is added to the harm that convicts (`health/hiccups.rs`). Eight simulated runs of two minutes each:

| | false verdicts, spells up to 300 ms | slowest true verdict there | the same, spells up to 60 ms |
| --- | --- | --- | --- |
| no memory | 51 | 125 ms | 105 ms |
| every spell counts (2bcddf8) | 10 | 205 ms | 150 ms |
| **only what exceeds 40 ms, and only a disk's own** (4ceda00) | 17 | 210 ms | 105 ms |

The second row made clusters pay whose spells had never caused a false verdict. It would also have learned from a prefill, or from one stall of a shared disk, which convict nobody anyway.
**The 17 that remain** come before two disks have shown such a spell, or nearly as long a one. A spell of over 0.2 s will convict whatever is known, since a slow disk must be out in 0.25.

## Overload

The one false verdict that we did get on real processes was in overload, with nine nodes and their FUSE disks on three cores: a median read of 4.1 ms against the peers' 0.7. No node used enough of a processor to count
as busy, because there was not enough to use. What showed the overload was that *every* node was late with its acknowledgements: in a like run the typical one by 354 ms, against 10 when calm. Beyond 250 ms,
waits of up to four times the bar are now excused. That run had come once in one try, and then not in four; too few to prove much.

With eleven clusters on four cores, a fault test then drained three nodes of six, and the three that worked were convicted in turn against the idle ones, so that the drain never ended. A node that is
being drained is no longer a control.

That was not all of it. The same test then failed by the *disk* rule, with 31 verdicts on disks that were files in memory. The clock that times a disk counts at most 5 ms for a step, so every
wait for a processor became a wait of "over 4 ms", and only nodes with work have those. Three things changed. An operation is timed from when it is issued, and no longer from the start of the turn.
The time that Linux says the thread was ready but not running comes off the disk's clock. And a node that is being drained is no peer for disks either.

The same machine, and then four unoptimized clusters on two cores, showed more verdicts on links, and one failed a test. The [excuse that we had just mended](lossy-links.md) used to hide them for a cluster's first half minute. In all of them the
controls were late too, for 1 to 5% of the time, and the suspect 7 to 21 times as much, against a margin of four. A link's margin now grows with the controls' lateness, to 24. Beside prompt controls nothing changes: a process that runs a tenth of the time
was still out in 0.54 s.

## A threefold slowdown of a 5 ms disk

A disk that serves in parallel and turns slow gets through as much as before, with three times as much in hand. It therefore seemed flat out, with a queue to account for its waits: no verdict in two runs, and a p99 of 2.6x and 2.8x.

A disk's own past cannot settle it, since one that runs near its limit crosses it with hardly more load. Its peers can: a disk is not at the hardware's limit while a prompt one does more operations, more bytes and more of
tenants' work. Its *median* is then not excused. Single waits still are, as a burst queues on any disk. The verdict came in 0.65 s in each of three runs, and p99 over a minute was 1.01x. A disk that is by far the busiest keeps its excuse.

Such a disk holds up every operation for over 10 ms, and so counted as gravely ill. With two of them in the places, a third disk that hung had to wait: a simulated stall of 2.1 to 2.3 s.
It now takes the place of one whose waits are four times shorter, and the stall is 0.36 s.

## Four or five nodes

The budget was a third of the nodes, so the second sick node of five stayed in service. It is now up to half, leaving at least two, and still at most two plus one in fifty. Of four nodes, two that sicken at the same moment hide each other.
