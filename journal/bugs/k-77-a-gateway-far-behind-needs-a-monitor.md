# k-77 and k-78: two waits that are the price of a guard

**These are open.** An outside reading of 0.3's promises named them. Each costs time, and never an answer.

**k-77.** Nodes pass on only the latest signed steps of the map. A gateway that is further behind, and reaches no monitor, waits at any group that has changed.
A signed tree over the map would let nodes pass a whole one on. That was [rejected for its cost](../news.md), and has not been built.

**k-78.** After a power cut, a node or monitor that does not return is waited for until an operator declares it lost. It may hold the only proof that the others' disks have gone back, so to go on without it would give up the guard against old disks.
One case could be mended, and has not been tried: a monitor could keep a record of a clean stop, as a node does.

**Tests.** The simulator's `a_gateway_that_reaches_no_monitor_gets_the_map_from_a_node_however_far_behind_it_is` and `after_a_power_cut_two_sound_members_go_on_without_an_operator` are expected to fail.
The scenario `site-power-cut` demands the wait of k-78.
