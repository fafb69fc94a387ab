# verdicts-3: a sudden shortage of processors has healthy nodes marked down

**This bug is open,** and no fix has been tried. It was found by running the test of [ci-2](ci-2-the-scale-test-shared-its-processors.md) on other seeds.

**How it shows.** In the simulator, all 24 nodes begin at the same moment to wait up to a second for each turn of 20 ms. On some seeds a healthy node is marked down because "it does not answer".
In the test that happens 380 ms into the shortage. No node is sidelined. A shortage that builds up over a few seconds has no such effect (`under_load_only_the_dead_get_a_verdict`).

**Cause.** The leader is patient with a starved fleet, but knows it for one only from breaks in heartbeats that have ended, and a break is at least 400 ms long (`leader/liveness.rs`).
Until then an accused node may have as little as 170 ms to answer, and looks like one that has been paused.

**What to try.** Count the silences that are still going on. That must not put off the verdict on a rack that has really been lost.

**Test.** `a_sudden_shortage_gets_nobody_marked_down` is expected to fail. It tries seeds until one shows it.
