# quorum-3, promises-4, promises-6, promises-7, promises-11a: groups waited for a verdict that never came

**How it showed.** Writes waited for as long as one fault lasted, and `status` often called every group clean.

| id | the fault | the cause |
| --- | --- | --- |
| quorum-3, promises-7 | a gateway was cut off from the largest rack, or from two | all of a lane's cuts were thrown away once they were over a third of the nodes |
| promises-4 | it was cut off from the leader and a node | only the leader took complaints |
| promises-6 | one rack was starved and another lost | a substitute needed a lag, a sidelining or a cut, and load excused all three |
| promises-11a | a substitute had no room | it counted as a healthy copy, and no node over 90% full could take its place |

**Fix.** A group that makes no progress is changed, with no verdict on any node ([monitor.md](../../docs/internals/monitor.md#groups-that-make-no-progress)).
A primary that has committed nothing for 2 s names whom it waits for, and that node counts as lagging in that group alone. A gateway names the primary, and the members take turns to lead.
Followers pass on what a gateway cannot tell the leader, and nodes tell such a gateway their groups' roles. The planner counts the gateways that cannot reach each candidate, and discards no cuts.
A group that takes no writes may recruit a node that is over 90% full, and prefers one on which it is likely to fit. `status` names each gateway's longest wait, and its cause.

**Tests.** `protocol/stalls.rs` in the simulator has each case. `cuts.rs` tries all 966 cuts between two sets of seven roles, on racks of three, two and two nodes.
Both fail without the fix. The reproducers of quorum-3, promises-4 and promises-7 now pass, with waits of 0.2 to 5.3 s on a busy machine. That of promises-6 waited 20 s and 27 s in two runs on two busy processors, where it had given up at 45 s.

**What is left of promises-11a.** Its reproducer passed in one run of three, with a wait of 4.5 s. In the others some groups still waited, as the disks filled up.
Tenants compete for the last few percent, and a substitute that is given up keeps its partial copy, since that may have the only good copy of a block.
[A later page](promises-11a-room-for-a-second-copy.md) takes these up.

**Cost.** There are new messages, and each group's doubts have two more fields. A stall of 2 s under overload can now start a copy, in at most 64 groups a second, or one in 32.
At first a gateway passed over a primary after 150 ms of silence, which cost a fifth of the throughput on full links. With 2 s, twelve seeds of `saturation.rs` serve as much as they do with no such changes.
A gateway that lies can now move the lead of any group among its members, at that rate or by naming cuts. Its word still moves no data, but that breaks P107 ([stalls-1](stalls-1-one-party-can-change-many-groups.md)).
So a gateway that reaches none of a group's members, or only one that reaches no other, waits until the cut ends, and `status` says so.

**Attacked.** In the simulator, a third, half and all of nine disks hung for 20 s with nobody blamed, and then recovered, with and without a power cut. No write was lost, and every group was clean within 21 s.
With all disks hung, 36 of 64 groups began a copy that was of no use. A gateway that accused every primary for 10 s cost no group a member, and no other write more than 1 ms.
But it could hinder the cure of real faults in [three ways](stalls2-2-a-gateways-claims-hindered-cures.md), now mended.
