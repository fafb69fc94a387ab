# health-2: a new leader took up to 160 ms to drop a dead node

**How it showed.** `a_node_that_fails_under_a_sick_leader_is_dropped_in_half_a_second` waited 518 ms, where the leader is paused as the node dies. It turns with the dice: that case took
440 to 544 ms over eight runs, five of them over the limit.

**Cause.** The election takes 400 ms, and three waits followed it.

- Nodes learnt of the new leader only at their next question, up to 50 ms later. Until then they answered its probes to the old one, and a probe is repeated after 250 ms.
- A node that was complaining did not check that its leader was there, so some had not begun to ask.
- The leader had no records of nodes until its first tick. It ignored answers until then, and that tick cancelled the probes that were under way.

**Fix.** A monitor tells all who have been asking it as soon as there is a new leader, itself included. A node checks its leader when it complains. The records are made as the lead is taken.

**Test.** `a_new_leader_drops_a_node_at_once_whatever_the_seed` fails without the fix, on four of its twelve seeds (504 to 517 ms). With only the first part, 48 runs took 412 to 563 ms. With all three, 80 runs took 376 to 431 ms.

**Cost.** One more message to each seeker at a change of leader, and they all subscribe at the same moment. A `Redirect` may now name its sender.

**Attacked.** By reading only, for lost data and for stops. Nothing was found.
