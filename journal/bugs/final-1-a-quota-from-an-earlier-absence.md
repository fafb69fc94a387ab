# final-1: a flood spent a quota that was left from an earlier absence

**How it showed.** In the simulator a node was away, came back, was filled to 85%, and went away again under a flood. With the monitors 1 ms away, 1,842 segments were written for it, and it holds 1,716.
If the monitors had been down during its first absence, up to 3,301 were. It could then never catch up, which is [own-6](own-6-room-for-an-absent-node.md).

**Cause.** The advance of [again-1](again-1-a-flood-outran-the-leaders-answer.md) applied only the first time that a primary missed a node. Afterwards it began with whatever it had last been given, or with no limit if it had had no answer.

**Fix.** A quota that has lain unused for a second is cut down to the advance (`node/src/quotas.rs`). One that is smaller stays as it is, so pauses do not overfill a node.

**Test.** `full::nor_one_that_is_left_from_an_earlier_absence_…` failed before. There is no other reproducer.

**Cost.** While a home node is absent, a flood of first writes that follows a pause may wait for the leader's answer. If the monitors are down, each such flood waits 50 ms once, or 250 ms if the node was nearly full.

**Attacked (consensus3-2).** A refusal was left over in the same way. A node was too full in one absence, came back, was emptied, and went away again. With the monitors down, first writes then waited for good,
since a primary that has been refused does not fall back on its share. It now forgets the refusal when that node rejoins one of its groups.
`full::a_refusal_from_an_earlier_absence_…` failed before, and is the first reproducer. The fix costs nothing.

That fix was read independently, and its test run again. Nothing was found.
