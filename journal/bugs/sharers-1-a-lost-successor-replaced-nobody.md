# sharers-1: a successor that was lost before it wrote replaced nobody

**Found by** reading the code for a fix of [mends15-1](mends15-1-sharers-that-fail-over-replace-each-other.md).

**How it showed.** A sharer lost its gateway, and its successor opened the volume through another. That gateway was restarted before the successor wrote. The old client then returned, and overwrote the successor's block.

**Cause.** The monitors forgot whom a newcomer would replace when its lane ended. On its return it was no newcomer.

**Fix.** They remember that for as long as it is served or lost.

**Tests.** `leads/a-successor-that-is-lost-replaces-nobody.py`, which failed before and passed with `control`, and `a_newcomer_that_is_lost_before_it_writes_still_replaces_those_who_were_lost_before_it`.

**Cost.** The monitors keep those lists for lost clients too.
