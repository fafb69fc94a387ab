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
