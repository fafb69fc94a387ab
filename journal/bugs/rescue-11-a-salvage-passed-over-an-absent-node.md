# rescue-11, k-48: a salvage passed over the best node while that was down

Found by the independent check of the tools for disasters at 62589170.

**How it showed.** All 8,192 blocks that the best node held were lost, with no word of it.

**Cause.** A node that was best in no group took them all.

**Fix.** A salvage leaves each group in which a better holder is away, and is refused with that node's name if none is left ([one ranking](../salvage-ranking.md)). The leader refuses in format 8 too.

**Test.** `a_better_copy_that_is_away_is_waited_for_until_it_is_declared_lost`.

**Cost.** To go on without the better node takes a `node declare-lost`.
