# health-5 (open): a node that returns is sent all that it missed at once

**How it shows.** `when_the_network_is_the_limit` still fails on 2 seeds of 24. In one, p99 was 1.1 s some seconds after the overload had ended, against 18 ms before it. In the other, 13.6% of requests were
sent again, against a limit of 10%, while one node lagged for up to 6 s at a time. We traced only the first.

**Cause.** A feed may have 2 MiB unacknowledged, and there is one for each group. When a node's feeds begin again, each sends the entries that were kept for it as fast as it can. No brake applies to them.
In the trace, five groups sent some 390 entries to a link of 2 MiB/s, just as the node was made a member of its other groups, whose requests then queued behind those.

**What is left to try.** One window for all the feeds to a node, which follows the delay of its acknowledgements. It must still let a learner keep up where all disks are slow. We have not built it.

**Test.** `a_node_that_returns_behind_a_narrow_link_is_not_felt` is expected to fail: p99 goes from 15 ms to 133 ms. No data is at risk.
