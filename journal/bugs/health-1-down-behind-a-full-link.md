# health-1: a live node behind a full link was declared down

**How it showed.** `large_floods_on_narrow_links_get_nobody_sidelined` failed on 3 seeds of 12, with "it does not answer". `when_the_network_is_the_limit` had failed so on 1 to 4 of 12.

**Cause.** The leader's inquiry waits in the node's link with everything else: 0.2 s in one trace, and 2 s in another. The leader allowed for that only where *two* nodes of a failure domain had
been missed, since one alone may have been paused. So a domain of one node never had the allowance, though its heartbeats kept coming and complaints of it kept being withdrawn.

**Fix.** A node whose heartbeats still come is neither dead nor paused. If it lags, so that nobody waits for it, or a complaint of it was withdrawn in the last 1.5 s, it gets the patience of a
sidelined node: 1.5 s from the last withdrawal. An accuser that lies cannot keep a dead node up by this, since the heartbeats are the node's own.

**Tests.** `a_node_whose_answers_are_only_late_is_not_declared_down` fails without the fix. `a_node_that_sends_and_hears_nothing…` guards the other side.

| seeds that fail | before | for lagging nodes only | with the fix |
| --- | --- | --- | --- |
| `large_floods_on_narrow_links…` | 3 of 12 | 0 of 12 | 0 of 24 |
| `when_the_network…`, by a verdict | 1 to 4 of 12 | 1 of 16 | 0 of 22 that reached that check |
| `when_the_network…`, by [health-5](health-5-a-return-fills-a-narrow-link.md) | 4 of 9 | 1 of 16 | 2 of 24 |

**Cost.** A node that can send but not receive is dropped as soon as before, but is declared down after 1.5 s in place of 170 ms. One that is paused or loses power may be declared down up to 80 ms later.

**Attacked.** A lagging node went deaf while its heartbeats still came. Writes were served, and it was found down within ten seconds (`stalls::a_lagging_node_that_goes_deaf…`).
