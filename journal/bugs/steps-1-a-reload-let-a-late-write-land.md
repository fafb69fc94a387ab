# steps-1: a reload let a dead client's write land on its successor's

**Found by** the independent check of upgrades and reloads at 62589170.

**How it showed.** A successor's first write came during a reload, and was acknowledged. A write that a tunnel still held for the dead client then replaced it.

**Cause.** Each guest was served as soon as it had been seated. If the newer connection came first, its write found no older one to close.

**Fix.** All the guests of a volume are seated [in one step](../reload-in-phases.md). A newcomer that is still waiting for others' probes now puts them in doubt before it is saved.

**Test.** `a_successors_first_write_that_waits_out_a_reload_still_closes_the_older_connections`.
