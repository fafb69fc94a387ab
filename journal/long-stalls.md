# Stalls of a minute

## Waiting for a laggard that is never sidelined

In the play `collapse` one rack of six is starved of processor time and packets, and another then loses power. A request waited 62.5 s, where
it had been 3.7 s before there was lagging. The logs showed only that the wait ended when the dead rack's rebuild began.

So the first change was to the logs. The leader and the primary now each describe any group that has stood still for 4 s. The next run waited
40 s, and hundreds of lines said the same: one good member, one dead, and a learner on the starved rack that had been offered the log half a minute
before. Other groups had chosen their *substitute* on that rack. Those nodes lagged throughout and were never sidelined, because a node that is
unheard or busy has an excuse. And a lag recruited nobody.

| option | verdict |
| --- | --- |
| Take the excuses away | They are what keeps healthy nodes from being sidelined under load, and any judgement will miss some case |
| Recruit whenever a group has one node dead and another lagging | In a large fleet some node is always dead, so a sixth of all hiccups would start a copy and a broadcast of the map |
| **Record a lag that has lasted 2 s, whatever its cause** | Chosen. It is no verdict and leads to no rebuild. It matters only to a group without two prompt copies |

The longest wait fell to 3.9 s (single runs on a busy machine).

## The only good copy is on a learner

With a block rotten on both members, a read waited 20 s for the third to be promoted, and then failed. A sidelined node is never promoted.

| option | verdict |
| --- | --- |
| Promote the learner | Every write of the group would then wait for a sick disk, for the sake of one block |
| Take any block whose checksum is the one that we have stored | Prompt, but a lost write to a page of checksums would then let a learner that is behind install old bytes |
| **Take a learner's block if its version of the chunk is ours, or later** | Chosen. Catch-up already relies on versions, and it works for a learner that is incomplete too |

The gateway's count of tries is gone. It asks until a member says that the block is lost, which a member says as soon as every learner has
answered without it. So a block that is bad on all three fails in milliseconds, where it too used to take 20 s.
