# monitor-1, promises-3: a leader that was cut off from the nodes kept the lead

**How it showed.** With only the paths between the leader and the nodes cut, it declared every node dead, and 16 of 64 writes had no answer for as long as the cut lasted.

**Cause.** A leader judged its own deafness alone, and only by the nodes that the map called alive. Once it had declared them all dead, it had nothing left to doubt.
One node that it still heard was also enough to keep it in place.

**Fix.** That rule is gone. A node that cannot reach the leader already asks the followers who leads. Each follower now counts those that have kept asking for a second,
and tells the leader. The leader hands over to a follower that counts more nodes than it hears itself, or nodes in two failure domains where it hears only one.
Each such successor hears more than the last leader did, so the lead comes to rest. Verdicts that came first are undone as the nodes reach the successor.

**Tests.** `protocol/cut_leader.rs` in the simulator. Two of its tests fail without the fix, and the third shows that a cut from a few nodes moves nothing.
The reproducer now has all 64 writes answered, under another leader.

**Cost.** Messages between monitors have one more field. A leader that is cut off from half the nodes or fewer stays, and those nodes count as down.

**Attacked.** Over 20 seeds, a leader that was cut off from every node handed over exactly once. But a slow monitor that alone heard the nodes gave the lead straight
back to those that heard none, and never led (monitor2-6). A monitor that hands over for its reach is now not offered the lead for slowness within a minute.
`a_slow_monitor_that_alone_hears_the_nodes_keeps_the_lead` shows that. The lead still makes one short round each minute in that case.
