# leaves-1: a learner was promoted past a gateway's proof

**Found by** the independent check of leaves and peering at 62589170.

**How it showed.** Both members of a group of two forgot their last writes, one more than the other. The writer's gateway showed its proofs, and yet 53 of 400 blocks read as old for good.

**Cause.** A member acted on a proof only once it had an entry of the new interval, and beside a stale member none is made. So the primary fed a learner, which became the one copy that nobody doubted. Each member also forgot the proof as soon as it had acted on it.

**Fix.** A primary now judges itself as soon as its log is settled, which is before it feeds anybody. A copy keeps the proof until it is complete and has the write, and shows it to the members of each new interval.
The leader passes on neither a promotion nor `Active` from a primary that it knows to be behind. None of this needs a new format.

**Tests.** `forgotten::a_primary_that_is_proved_to_lack_a_write_feeds_no_learner`, in the simulator.

**Cost.** If a primary dies just after it has refilled a stale member, and before the monitors have heard so, that member no longer goes on alone. The group waits for the primary, or for a salvage.
