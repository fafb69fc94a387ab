# health-3b: a slightly lossy link is still felt in some runs

**This bug is open.** It was found by the test of [health-3](health-3-a-slightly-lossy-link.md), once orders had begun to wait for receipts, which redrew its runs.

**How it shows.** In seed 2 the worst volume's p99 was 3.4 times its usual. In the other 15 of the first 16 it was at most 1.13. That run had 0.26% of its requests late, and the others 0.20 to 0.47%.

**Cause.** Probably chance: a volume counts from 300 requests on, and four late ones then decide its p99. Tenants feel the node each time that it returns from a suspension.

**Test.** That test is unchanged, and is now expected to fail. It passed at 26b0c632, and a new draw may make it pass again with nothing mended. `such_a_link_is_hidden_in_most_runs` plays 16 runs, and lets two miss. It fails without the fix of health-3.
Pooling four runs was tried first, and passed without that fix.

**One fix has failed.** A suspension that followed closely on another was made twice as long. Seed 2 then gave 3.1 times, and the other 15 at most 1.12, so that was undone.
