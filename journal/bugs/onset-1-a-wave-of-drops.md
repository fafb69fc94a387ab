# onset-1: an overload began with a wave of drops that took every node

All figures are simulated, in the setting of [own-8](own-8-the-onset-of-an-overload.md).

**Found by** CI, in `a_volume_that_asks_for_less_than_its_share_does_not_wait_for_the_backlog`, which passed at 62589170.

**How it showed.** In seeds 19, 49 and 107 the modest volume's median wait was 385, 428 and 593 ms. The limit is 200 ms.

**Cause.** A healthy node was dropped about 15 ms into the overload, before any grace. The others followed, and within 115 ms all six lagged.
Their drops and returns took 23 to 31 epochs, which had thousands of requests sent again. own-8 had left such early drops open.
We did not bisect, so we do not know whether some change made the wave dearer, or only drew these seeds afresh.

**Fix.** Once half of the nodes, and at least two, have turned stuck within 240 ms, another's probe is given 240 ms (`WAVE` in `health/overload.rs`).

| a wave is | worst medians of seeds 0 to 255, in ms | seeds with under 6,000 answers in the first 3 s |
| --- | --- | --- |
| never | 593, 428, 385, 186 | 11 |
| **half of the nodes** | 186, 114, 112, 111 | 8 |
| a third | 186, 114, 113, 111 | 4 |

We chose a half, since it delays fewer true verdicts. No other seeds were run, and no real processes.

**Test.** The same one, unchanged. It fails without the fix.

**Cost.** If over half of the nodes really stall at once, the later ones are found up to 260 ms after their probes were sent.

**What is left.** Seed 126 has 186 ms with no drop at all, and was not traced. So a new draw may still fail the test.
