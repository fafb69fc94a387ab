# verdicts-2: nodes believe what a gateway says of its queues and its use

**This bug is open,** and no fix has been tried. It breaks P90. It was found in the attack on [own-8](own-8-the-onset-of-an-overload.md), and both fields are older than that fix.

**How it shows.** In the simulator, a volume with 16 writes in flight gets 9,000 answers a second. If another gateway puts the largest value in the `queued_us` of its own requests, that falls to 900.
If it does so in `long_used`, it falls to 2,600. A quiet volume feels neither, and the liar's own volume is slowed too.

**Cause.** A node adds `queued_us` to each request's latency, and averages `long_used` into the usual rank by which it sizes windows (`scheduler/congestion.rs`). It bounds neither, and pools both over all gateways.
So the first lie makes a standing queue for everybody. How the second comes to narrow the others' windows has not been traced.

**What to try.** Bound what one gateway can add to either figure, or take the median over gateways.

**Tests.** `a_gateway_that_lies_about_its_queues_does_not_hold_back_anothers_volume` and `nor_does_one_that_lies_about_its_use` are expected to fail.
