# The core: a record of requests, disputed blocks, last copies and five rows without a verdict

This was an independent check of d91fd54d, on the unchanged release program, on four cores of a busy machine. It found four bugs, and no wrong byte.
The verdicts are in [core5-verdicts.md](core5-verdicts.md).

## Finds

| bug | what | takes | breaks |
| --- | --- | --- | --- |
| [core5-1](../bugs/core5-1-a-catch-up-leaves-a-dispute-unsettled.md) | a disputed block gives EIO for good, though two copies are right | an edited journal, and a third member that has to catch up | N69, P7, P56 |
| [core5-2](../bugs/core5-2-a-read-fails-before-the-kept-parent-is-asked.md) | a flattened clone gives EIO for about 2 s before its parent mends the block | a node that is down, and rot on both others | P20, P56 |
| [core5-3](../bugs/core5-2-a-read-fails-before-the-kept-parent-is-asked.md) | that EIO lasts | the same, and hundreds of lost blocks in the chunk | P7, P20, P56 |
| [core5-4](../bugs/core5-4-a-merge-passes-twice-the-baseline.md) | a merge takes bystanders' p99 to 3.2 to 4.5 times its baseline | weak disks at half of their peak | P95 |

## What held

- **The record.** The check of [core4](core4.md) was run once with a new seed: 40 runs, of which 9 were storms with 214 faults, and 665,491 answers. None was wrong, and the checker rejected its planted errors.
  The triggers of known bugs were included. The only run that failed was that of core4-4, which is open. Those of core4-1 to core4-3 passed.
- **Monitors' disks.** In 33 spells one to three of them failed some or all requests, while nodes and monitors were killed. Every monitor came back unaided, and no confirmed order was lost, of 313 creations and the deletions among them.
  None of 63,218 answers was wrong.
- **Odd sizes.** Volumes whose sizes were multiples of only 512 bytes went through clones, rollbacks, flattenings, diffs, increments and 57 Ceph diffs that changed their size, some cut short.
  All 1,095 images equalled a plain model. One of the three runs had 20 faults of nodes, and one a restore of the monitors.
- **Last copies.** In 72 rounds one node was away with the only good copy of some blocks, while random orders merged, cloned, flattened, rolled back and deleted. In 24 of them it was also replaced or drained.
  No block was lost. Eleven reads gave a passing EIO, each after a flattening, which led to core5-2.

## The five rows

- **P8.** Six disks did 500 operations a second, and tenants ran at half of the peak. The table gives p99 in milliseconds, in the order of measuring. The rebuilds copied 99 and 151 MiB, and the returns under 10.
  A third run, on slower disks, is not counted: its peak was misjudged, and its baselines were over 5 s.

  | the machine's load | baseline | rebuild | baseline | the node's return | baseline |
  | --- | --- | --- | --- | --- | --- |
  | about 30 | 47 | 67 | 53 | 67 | 35 |
  | about 60 | 84 | 113 | 134 | 95 | 179 |

- **P95.** A merge breaks it. Thirty clones that read at once gave 1.1 and 1.2 times the baseline. A flattening gave 3.2 times in a noisy run, and 1.6 on slower disks. own-10 stays open.
- **P108.** A record was added to a stopped node's journal, so that it claimed a later epoch, volume or incarnation without the monitors' signature. In 4 runs of 4 the monitors logged the claim and went on.
  They carried out orders, changed their leader and got past a second node's death, and 64 MiB were written and read back. A map that a node has altered needs a changed program, and was not tried.
- **P110.** It cannot be run on four cores and 3 GB. A fiftieth of the fleet, which is 30 nodes, 20 gateways and 1,200 open volumes, was clean 2.2 s after a cold start. Every volume read rightly, and no node was sidelined.
- **N69.** One journal was edited so that a write had an earlier one's bytes and checksum. In 8 runs in which the third member could resume the log, no copy was changed, and the read waited and was then right.
  Those included partial writes, a merge, a flattening, and 20 disputed blocks across a restart. If the third's disk had hung, the read also waited out its probation of 20 s. Where it had to catch up, core5-1 showed.

## Leads

- By reading, the monitors ask for the first 1,024 originals of lost blocks each time, so blocks that no parent has can keep others from being asked for. That is a second way to core5-3.
- By reading, a monitor whose file system turns read-only still exits, since only EIO and a lack of space are waited out.
- By reading, a snapshot takes the size that its volume has when it is published, and not when it was begun.
- The cause of core5-4 was not traced, and a flattening's 3.2 times was not repeated on the same disks.
