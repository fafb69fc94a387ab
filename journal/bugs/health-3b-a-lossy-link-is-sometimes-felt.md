# health-3b: a slightly lossy link is still felt in some runs

It was found by the test of [health-3](health-3-a-slightly-lossy-link.md), once orders had begun to wait for receipts, which redrew its runs.

**How it shows.** In seed 2 the worst volume's p99 was 3.4 times its usual. In the other 15 of the first 16 it was at most 1.13. That run had 0.26% of its requests late, and the others 0.20 to 0.47%.

**Cause.** We had guessed that tenants felt the node each time that it returned from a suspension. A count for each quarter of a second, in twelve runs, showed that about nine late requests in ten came before its *first* lag.
Delays of a few milliseconds took 1.3 to 2.7 s to fill an account of 100 ms. That made 0.2 to 0.47% of all requests late, and now and then over 1% of a quiet volume's.

| option | late requests, in 36 runs | outcome |
| --- | --- | --- |
| Lag at 40 ms, and keep 100 ms for the second opinion | 0.09 to 0.21% | half of the runs had no verdict in 10 s, since a learner is sent less |
| Halve the limit | 0.10 to 0.24% | a healthy node was sidelined where all disks are sometimes 50 ms slow, and a slow path got a needless detour |
| **Count delays of under 10 ms twice,** by up to 50 ms, and only against a node | not counted again | accounts of long delays, and detours, are as they were |

**Test.** `a_link_that_loses_one_packet_in_a_hundred_is_hidden_while_it_is_judged` was expected to fail, and passes unchanged. It is still a matter of draws.
But at 0.15% the quietest volume expects one late request, and needs eight to fail.

**Cost.** A node whose short delays stand out from the median node's is suspended, and in the end sidelined, at about half the earlier rate of them.

**One fix has failed.** A suspension that followed closely on another was made twice as long. Seed 2 then gave 3.1 times, and the other 15 at most 1.12, so that was undone.
