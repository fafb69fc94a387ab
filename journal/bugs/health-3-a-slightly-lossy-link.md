# health-3: a link that lost 1% was felt for up to 10 s and more

**How it showed.** `every_shape_is_blamed_on_the_right_node_or_on_none` failed for "slightly lossy link" on 2 seeds of 16: no verdict in 10 s, while the worst volume's p99 was 3.3 and 9.1 times its usual.

**Cause.** When a node's account of delays ran over, it lagged for half a second and the account was wiped. So tenants had to suffer the whole 100 ms again before the next lag, which took
1.5 s or more, and a verdict needs four or five lags.

**Fix.** The account is cut back only to its limit. If the delays have ended, it fades and nothing follows. If they go on, the node lags again soon. The rate of delay that makes an account run over is the same as before.

**Test.** `a_link_that_loses_one_packet_in_a_hundred_is_hidden_while_it_is_judged` fails without the fix.

| 16 seeds | time to the verdict | the worst volume's p99, against its usual |
| --- | --- | --- |
| before | 4.7 to 9.9 s, and twice none | 1.06 to 11.2; over 2 in eleven |
| after | 3.3 to 5.2 s | 0.96 to 1.09 |

**Cost.** Delays that last some seconds and then end can now earn a verdict that they would have escaped. No healthy node got one in 24 seeds of large floods on narrow links.

**Attacked.** By reading only, for lost data and for stops. Nothing was found.
