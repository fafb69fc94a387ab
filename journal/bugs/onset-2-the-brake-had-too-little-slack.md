# onset-2: repair's brake had too little slack

All figures are simulated.

**Found by** CI, in `a_flood_that_is_over_does_not_loosen_the_brake`, which passed at 62589170.

**How it showed.** During the rebuild p99 was 1.81 times its baseline. The test's limit is 1.8, and the promise is 2.

**Cause.** The brake [aimed at 1.7](node-6-own-7-the-brake-rested-above-the-promise.md), and runs scatter by more than the tenth that this left.
We have no such figures for 62589170, so we do not know whether they have shifted since, or the test's one seed was only drawn afresh.
Neither [the wave of drops](onset-1-a-wave-of-drops.md) nor the wait for marks before a former member is let go has any part in it: the ratio is the same to every digit.

**Fix.** The brake aims at 1.6 (`REPAIR_LIMIT`). No other figure was tried.

| aim | the test's seed | least of seeds 0 to 15 | median | worst | over 1.8 |
| --- | --- | --- | --- | --- | --- |
| 1.7 | 1.81 | 1.66 | 1.75 | 1.95 | 4 |
| **1.6** | 1.73 | 1.55 | 1.64 | 1.84 | 1 |

**Test.** The same one, unchanged. It fails without the fix.

**Cost.** Repair under load is slower. By how much was not measured, and the published rates of repair were taken at 1.7.
Short real runs on the page above had `add-60` at 7.5 MiB/s with an aim of 1.55, and at 13 with 1.7.

**What is left.** One seed of 16 is still over the test's limit, though within the promise. So a new draw may still fail the test.
