# health-4: load excused a sick disk for too long, and a hot node not long enough

**How it showed.** Among disks of 5 ms, one of 50 ms was dropped but not sidelined within 20 s, on 2 seeds of 16 at one commit and 2 of 112 at the next. And in the shape "hot node", a healthy node was sidelined on 1 seed of 6.

**Cause.** A busy node's lag counts for a sixteenth, and that discount belonged to the lag. One busy moment at its onset gave it to the whole lag, so the verdict took 32 s.
But a lag that began while a hot node's queue was briefly gone had none, though the node had been busy for 8 s and had a hundred times the median node's load.

**Fix.** The discount goes by time. It ends 5 s after a lagging node was last busy. A new lag begins with as much of it as the node has lately been busy for, up to the same 5 s.

**Tests.** `one_busy_moment_does_not_excuse_a_lag_for_ever` and `a_node_that_has_long_been_busy_is_so_between_two_queues`. The two seeds of 112 now pass, and so does the seed of "hot node".

**Cost.** A disk that falls sick just after it has been busy is sidelined up to 5 s later. It is dropped as soon as before.

**Not mended.** On 1 of those 112 seeds the slow disk was not out of every acting set within 50 ms. We did not trace it.

"Hot node" still had a false verdict on 1 seed of 16 (seed 12), for another reason: [health-6](health-6-the-onset-of-a-hot-chunk.md).

**Attacked.** By reading only, for lost data and for stops. Nothing was found.
