# checker2-1: `ok-to-stop` counted on a node that the leader knew to be stuck

**How it showed.** `advice.rs` used to excuse any group whose own member began to lag after the answer. Without that excuse, 4 seeds of 3,000 failed.
In each, the leader had already judged the member, and the map did not say so. The yes left groups on a stopped node and one other, and they took no writes until the laggard was back.

**Cause.** The advice read only the map. A lag reaches the map after its roll call, which takes as long as the other members take to answer.
In those seeds it was the test that kept it out, by ordering the node back while the leader still held it to be slow.

**Fix.** A member counts only if the leader's own judgement of it agrees with the map.

**Test.** `advice::nor_is_a_member_whose_lag_waits_for_its_roll_call` fails without the fix. The test with hasty restarts now excuses no group, and passed 6,000 seeds.

**Cost.** None, but that the advice says no a moment sooner.
