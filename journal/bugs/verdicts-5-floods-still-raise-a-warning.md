# verdicts-5: deep floods still raise a warning now and then

**The warning no longer blames a node, but the wait is still open.** It is what is left of [health2-3](health2-starvation-and-arrears.md), and was found by a reviewer who ran that bug's test on other seeds.

**How it showed.** In the simulator, sixteen floods of 32 KiB, each 128 deep, run on nine equal disks of 400 operations a second. On one seed of three, `status` said for a moment that
"a write on gateway-0 has waited 2 s for group 392: node-6 is slow to answer". The write had indeed waited, but that node is as healthy as the rest. The waits and the shares are within the limits of that bug's test.

**Cause.** The warning had no words for an overload, and fell back on blaming the node that was asked (`leader/waits.rs`).

**Fix.** If no other cause is known, and the fleet has a long queue or most nodes are saturated, it says "the cluster is overloaded".

**Test.** `a_long_wait_among_floods_is_put_down_to_the_overload` uses disks a quarter as fast, and fails without the fix.

**Cost.** During an overload that warning does not name a node that really is slow. `status` still shows such a node as lagging.

**What is left.** A write still waits 2 s at a node now and then, where it should wait at its gateway. That has not been traced: one node's queue has probably outgrown its windows for a moment.
The warning is true, so it was not silenced. `floods_never_raise_a_warning` is expected to fail. It reads `status` every second, and tries seeds until one shows it.
