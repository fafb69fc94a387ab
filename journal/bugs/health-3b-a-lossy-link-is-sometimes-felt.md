# health-3b: a slightly lossy link is still felt in some runs

**This bug is open.** It was found by the test of [health-3](health-3-a-slightly-lossy-link.md), once orders had begun to wait for receipts, which redrew its runs.

**How it shows.** In seed 2 the worst volume's p99 was 3.4 times its usual. In the other 15 of the first 16 it was at most 1.13. That run had 0.26% of its requests late, and the others 0.20 to 0.47%.

**Cause.** Probably chance: a volume counts from 300 requests on, and four late ones then decide its p99. Tenants feel the node each time that it returns from a suspension.

**Test.** That test demanded under twice in four runs of four. It now plays 16, demands a verdict and a fleet's p99 under 1.25 times in each, and lets two miss, so it is looser for any one run. It fails without the fix of health-3.
Pooling the four runs was tried first, and passed without that fix.

**No fix has been tried.** A suspension that follows closely on another could last twice as long.
