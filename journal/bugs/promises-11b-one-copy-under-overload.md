# promises-11b: under overload, a group on one copy waited for half a minute

**How it showed.** Nine disks of 1,200 operations a second were flat out. One node died as another returned from a pause of 23 s, and some groups took no writes for up to 35 s.

**Cause.** Repair yields to tenants who are late, and under overload they all are. So it ran at its floor, with one slice at the disk at a time, and a source had six reads under way.
Each of those waited behind 20 to 80 ms of tenants' work, and most fetched one block.

**Fix.** While a node has a standing queue, repair for a group on one copy is not paced, goes to the disk at once, and may have eight times as many pieces under way. A node with no queue paces it as before.

**Test.** `under_overload_a_second_fault_stops_no_group_for_long` fails without the fix: the last group waited 36 s. With it, eight seeds took 5.5 to 6.5 s.

**Cost.** Other tenants of those nodes get less while it lasts: about a quarter less in all, for a second or two, in the simulator.
