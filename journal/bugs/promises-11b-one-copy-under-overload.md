# promises-11b: under overload, a group on one copy waited for half a minute

**How it showed.** Nine disks of 1,200 operations a second were flat out. One node died as another returned from a pause of 23 s, and some groups took no writes for up to 35 s.

**Cause.** Repair yields to tenants who are late, and under overload they all are. So it ran at its floor, with one slice at the disk at a time, and a source had six reads under way.
Each of those waited behind 20 to 80 ms of tenants' work, and most fetched one block. And when the paused node returned, its groups gave up the substitutes that they had begun, and all waited for its one disk.

**Fix.** While a node has a standing queue, repair for a group on one copy is not paced, goes to the disk at once, and may have eight times as many pieces under way. A node with no queue paces it as before.
A group that takes no writes keeps a substitute that has begun, beside a node that returns.

**Test.** `under_overload_a_second_fault_stops_no_group_for_long` fails without the fix: the last group waited 36 s. Eight seeds took 5.5 to 6.5 s with the first half of it, and 1.5 to 2.1 s with both.

On real processes, with a debug build on a busy machine, the longest wait was 12.8 and 7.4 s with the first half, and 5.6 and 3.5 s with both. The overload alone makes waits of about a second.
The play that first showed it waited 20.6 s before, 6.2 and 3.3 s with the first half, and 4.4, 3.0 and 50 s with both. In that last run no group stayed on one copy for over 5 s:
waits had grown to 6 s with no fault, and to 38 s before the second. That was very likely [health2-2](health2-starvation-and-arrears.md).

**Cost.** Other tenants of those nodes get less while it lasts: about a quarter less in all, for a second or two, in the simulator. A substitute's copy may be needed only until the node that returned has caught up.

**Attacked.** The play was run twice more on a busy machine, and waited 3.5 and 4.2 s at the second fault. The choice of learners on full disks was only read: a substitute that has begun is kept beside the node that returns, and not in its place.
