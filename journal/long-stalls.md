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

The longest wait then was 3.9 s, and on later code 0.9 s (single runs on a busy machine). One more run was void: the starved daemons were ended by a
SIGHUP from outside, as the shell that had started the play ended. Its longest wait was 2.3 s.

The first version recorded every long lag. That is one entry in the monitors' log and no change of the map, yet it made a simulated test of a slow disk on
noisy hardware fail, with a p99 of 3.0 ms between the drop and the verdict. A lag is now recorded only where a group needs the node, which that test never
meets. We take the failure for chance, since nothing but the timing of later events differed, but then that test has little margin.

## Five groups that took no writes for two minutes

This came once, in `starved-hosts`, and its cause was long unknown. It is not the one above: the starved rack had been sidelined, and all 2,043 other groups had
been rebuilt. Each of the five had two live members, no cut was recorded, and no learner was copying. Five is about the number of groups that one pair of nodes
shares, so we suspect one pair's stream.
It did not come back in a run of that play, nor in three rounds of just those faults. If it does, the logs will say what each group waits for.
A like stall came later, and they did: [two copies in one rack](reflex.md#two-copies-in-one-rack). That does not explain this one, whose members were alive.

**A second look did not find it.** We read the transport, the feed of the map and peering for states that last. The simulator then played those two faults 48 times over the real transport,
on 48 nodes, with one rack running a twentieth of the time. No request waited over 0.6 s.

The reading found one way for a pair to stay deaf. A sender gave a peer up only for silence. A receiver that has met a bad frame ignores the rest of that stream, but goes on sending, so the
sender never began another. A peer is now given up when it has acknowledged nothing for 20 s. We doubt that this was the cause: it needs a bad frame, which is logged, and the pair would have been reported as a cut.

Two members in the starved rack would also fit, since they count as alive, cannot feed a learner, and report no cut. The logs do not say where the members were. That can no longer happen.

**It came back, and that kind of stall is now mended.** On 48 nodes with two processors and a heavy load, 60 to 360 groups stood still for over 45 s, with the same signature: two live members, no cut, and no learner.
This time the logs named the member that was awaited, and it was in the starved rack. It lagged only for moments, since its probes passed its jammed datagrams, and load excused it from every other verdict.
So the long lag that was chosen above never came. We cannot prove that the first five groups had this cause, as their logs say too little.

We stopped looking for a verdict that misses no case. A group that commits nothing for 2 s now [does without the node that it waits for](bugs/quorum-3-groups-waited-for-a-verdict.md), whatever the reason.
That covers a deaf pair as well.

## Catch-up on full disks

In `storm-when-full`, once in four runs, ten catch-ups stood still on a node that was 99% full. There are two ways to that, and the logs could not tell them apart.

- A deadlock, which seeds later found and which is mended: the log waited for room, and the chunks that would have freed some waited for the log.
- A true lack of room. While a node is away nobody asks it for space, so tenants can fill its groups until their other disks are full, and its share may then be more than it holds.

We weighed refusing first writes at 90% while a group lacks a copy. That would turn a node's death into errors for guests, to spare a few groups some time on two copies
in a cluster that needs more disks anyway. So `status` now names a node that has no room to catch up. Three runs with new seeds have passed since.

## The only good copy is on a learner

With a block rotten on both members, a read waited 20 s for the third to be promoted, and then failed. A sidelined node is never promoted.

| option | verdict |
| --- | --- |
| Promote the learner | Every write of the group would then wait for a sick disk, for the sake of one block |
| Take any block whose checksum is the one that we have stored | Prompt, but a lost write to a page of checksums would then let a learner that is behind install old bytes |
| **Take a learner's block if its version of the chunk is ours, or later** | Chosen. Catch-up already relies on versions, and it works for a learner that is incomplete too |

The gateway's count of tries is gone. It asks until a member says that the block is lost, which a member says as soon as every learner has
answered without it. So a block that is bad on all three fails in milliseconds, where it too used to take 20 s.

**A wrong guess.** We first had a member wait for any learner whose chunk was out of date, since its catch-up would soon get there. A seed had a blank learner with no
room, and the read waited for ever. A learner that has applied the log and has no bytes for the block could get them only from the asker, so it now counts as lacking them.
