# verdicts-5: deep floods still raise a warning now and then

**This bug is open,** and no fix has been tried. It is what is left of [health2-3](health2-starvation-and-arrears.md).

**How it shows.** In the simulator, sixteen floods of 32 KiB, each 128 deep, run on nine equal disks of 400 operations a second. On one seed of three, `status` says for a moment that
"a write on gateway-0 has waited 2 s for group 392: node-6 is slow to answer". The write has indeed waited, but that node is as healthy as the rest. The waits and the shares are within the limits of that bug's test.

**Cause.** It has not been traced. Both gateways name the same node, so its queue has probably outgrown its windows for a moment. The warning has no words for an overload, and falls back on blaming the node that was asked (`leader/waits.rs`).

**Test.** `status_never_blames_a_node_for_the_floods` is expected to fail. It reads `status` every second, and tries seeds until one shows it.
