# again-1: a flood outran the quotas unless the leader answered at once

**How it showed.** The test of [room2-2](room2-1-flaws-in-keeping-room.md) was run with the monitors further away. At 1 ms each way, 413 segments were written for an absent node that holds 367, and at 5 ms, 1,394.
That node could then never catch up, which is [own-6](own-6-room-for-an-absent-node.md).

**Cause.** A primary had no limit until its first answer came. And each answer replaced what was left, so all that had been spent since the question was granted again.

**Fix.** A primary begins with an advance of 32 segments, and takes what it has spent since its question off the answer (`node/src/quotas.rs`).

**Test.** `a_flood_does_not_outrun_the_quotas` now runs at 0, 1, 5 and 20 ms. It fails without either half of the fix. There is no other reproducer.

**Cost.** Once a group has lost a home node, a flood of first writes may wait for the leader's answer. If the monitors are down, it waits 50 ms, once.

**What was left.** A leader that took longer than that passed for dead, and its primaries had no limit. That has [since been mended](own-6-room-without-the-monitors.md).

**Attacked.** The advance did not apply to a node's second absence, which is mended as [final-1](final-1-a-quota-from-an-earlier-absence.md).
The changed test was checked independently: its first distance is the old story, with the same sizes, flood and limits.
