# Writes pay for the merges that they outrun

**The problem.** Six nodes of 4 GiB held a few volumes, each with four writers. Their snapshots were taken and deleted without a break, and a node was killed. At 62589170 the rebuild was nearly done after 20 s.
At 524804dc it copied 0.3 MiB/s and had not ended after 120 s, while the space in use grew to 11 GiB. `crates/sim/tests/merging.rs` shows the same: 11.3 GiB after nine seconds, and then "the cluster is full".

**The cause.** A write of 4 KiB after a snapshot takes a segment of 256 KiB, and only a merge frees that. Merges went one at a time for each node, at repair's pace, and each was charged for a whole segment however little it moved.
Tenants here take over a thousand segments a second. At the brake's floor a node made some tens of moves. The rebuild shared that pace, and had to copy the layers that were piling up.

By reading, and not by a bisection, the regression came with [the least share](least-share.md) (d310e952). It charged a piece by the time of slices behind tenants' queue, where that had been the idle disk's, and stopped the brake's limit from following tenants upwards.
So the floor became far slower and harder to leave. But any fixed pace can be outrun, so the older code only hid the fault.

**The rule.** Where a chunk has two or more layers to be rid of, each segment that a write takes there pays for two moves in its group. A paid move waits for no turn, goes whole, and counts as tenants' load.
One deleted snapshot leaves one such layer, so it is still merged gently.

These are **simulated,** one draw each. The volumes' live data is 576 MiB, in three copies.

| design | MiB in use, 4 s after the kill | 28 s later | the rebuild |
| --- | --- | --- | --- |
| as it was | 11,530 | full | |
| a move is charged for what it moves, and a pass outlives its round | 11,164 | full | |
| those, and paid moves that go a slice at a time | 2,278 | 4,842 | not ended |
| the same, but charged for whole segments | 2,360 | 5,147 | not ended |
| the same, but each round begins its pass afresh | 2,098 | 4,447 | not ended |
| paid moves go whole, under [the new brake](own-harm.md) | 1,647 | 1,942 | not ended |
| **their reads count as tenants', and the limit for a move is its own** | about 1,500 | about 1,600 | ended after 28 s |

## Wrong guesses

- **That the wrong charge was the cause.** Mending it alone changed nothing, since one move at a time for each node is too few at any pace.
- **That passes which begin afresh starve the later volumes.** Rounds come twice a second, so by the code they can. With three volumes it did not show, and carrying a pass over gained nothing. It is kept for the many volumes of a real node, and no test shows its worth.
- **That payment was enough.** A move that waits for each of its entries takes three round trips, and a busy group's writes outran that too.
- **That a paid move is background work.** Its reads left the disk no calm, so the brake put all the merges' load down to the rebuild, which stayed at its least share.

**What it costs.** Each paid move is a read and two entries, so such a volume's writes load the disks up to about four times as much. Its neighbours feel that, and it was not timed.
A group still makes one move at a time. One whose writes take segments faster than one in two round trips will fall behind all the same.
