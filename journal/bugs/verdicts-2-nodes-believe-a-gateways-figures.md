# verdicts-2: nodes believed what a gateway said of its queues and its use

**This bug is mended.** It broke P90. It was found by a reviewer attacking the fix of [own-8](own-8-the-onset-of-an-overload.md), and both fields are older than that fix.

**How it showed.** In the simulator, a volume with 16 writes in flight gets 9,000 answers a second. If another gateway put the largest value in the `queued_us` of its own requests, that fell to 900.
If it did so in `long_used`, it fell to 2,600. A `long_used` of zero and the greatest weight each gave 950.

**Cause.** A node looks for a standing queue in the mean latency of all gateways' requests, and then narrows everybody's windows (`scheduler/congestion.rs`). One gateway could set two parts of that mean as it liked.
One is `queued_us`. The other is the wait at the intake: requests that differ in their use or weight pass each other there, so a gateway can keep some of its own waiting for seconds.

**Fix.** A wait that only one gateway's requests have holds back only that gateway (`scheduler/hearsay.rs`). For the others, it counts up to twice the longest of another gateway's, plus 5 ms.
A plain bound would not do, since a node cannot see the queue in a socket, and one gateway's may be real.

The first form of the fix failed `a_volume_that_asks_for_less_than_its_share…` on one seed of 256, since a real overload shows at one gateway first. So a queue on the way that nobody bears out is believed for a second, which takes a minute to earn back.

**Tests.** `a_gateway_that_lies_about_its_queues_does_not_hold_back_anothers_volume` and `nor_does_one_that_lies_about_its_use` were expected to fail, and pass with the same limit. `nor_does_one_whose_lies_are_smaller_or_the_other_way` is new.
With each of thirteen lies, in seven fields, the volume kept over 99% of its rate.

**Cost.** Each request is reckoned twice, which has not been timed. Over 64 seeds of an honest overload, a modest volume's median wait was the same in 52, and the worst was 147 ms with the fix and without.

**What it does not stop.** A liar has that second, and is believed by a node that no other gateway has used for a second. Two stolen credentials bear each other out. And a gateway that really overloads a node narrows everybody's windows.
