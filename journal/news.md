# How the map's news travels

This supersedes "Telling a large cluster" in [return](return.md).

## The problem

There were two protocols. A small cluster told everyone everything. Above 256 processes the leader made a summary for each subscriber, and so nobody held the steps that the monitors had signed.
That called for unsigned roles, which a gateway had to believe, and for three archivists, which could [all miss a step](bugs/monitor4-3-a-primary-had-nobody-to-ask.md).
Each epoch's signature also digested every node and every page of groups: 3.6 ms for a lag and its return, among 1,500 nodes. And each process looked at every node in each epoch.
Once a lag is one fact of a few bytes, summaries have nothing left to save.

## The choices

Only the chosen designs were built. The figures of the others are computed, for 1,500 nodes and 1,000 lanes.

| question | chosen | rejected, and why |
| --- | --- | --- |
| what is signed | a chain of SHA-256 over the encoded steps, which is part of the monitors' state | A chain for each leader: a node would hold steps that no one signature covers. A tree over the map: it would let nodes go on passing whole maps, at a path of hashes for each change |
| who tells whom of a leave | the leader tells the node, that tells its primaries, and they tell their members in the packet with which they peer | The node tells all 260 neighbours: twice the packets, and half the members would hear from their primary first, and ask |
| a gap | whoever names an epoch is asked for it at once, a gateway too | Asking the leader: it was a wait of 50 ms, and impossible with the monitors down |
| a gateway that is behind | the steps ride on the refusal | Steps on any reply to a gateway that is 20 ms behind. At 600 facts and 2,000 requests a second, refusals alone keep it within about 35 ms, and 1.4% of requests are refused where that would make it 1.2% |
| a silent primary | a lane whose write is late asks another member to watch the group | Telling every lane: 2,500 messages for each hiccup of a node, which on a shared machine makes more hiccups. Telling the lanes that have complained to the leader, as before: two thresholds in a row, and none without the leader |
| a new leader | it says so on a quiet link | Asking the next monitor whenever an answer was 100 ms late: 9,200 questions a second in a cold start (measured then) |

## What it costs

- A planned change of a group now goes to every process. A dead rack of 80 changes about 10,000 groups, and its return changes them at least twice more.
- No signature covers the whole map, so only monitors send one. A lane that reaches none, and is further behind than any node's steps go, must wait.
- Steps that go unasked must fit in one packet. At the highest rate of leaves that is a tenth of a second of them, so a lane with few requests pays a second round trip after a refusal. This has not been counted.

## Wrong guesses, and what a review found

- **Rounds could not quite go.** A snapshot waits until every node has heard of it, and a restarted node waits for every lane's reminder. So news that is not about roles is still sent to everyone, 64 in a tick, at every size.
- A node took a monitor's steps without checking the chain. Monitors that had gone back could then have replaced the signature that convicts them. It now checks the hashes.
- A liar that kept naming a huge epoch cost every honest question 10 ms. A peer that has let its turn run out now gives way.
- The changed timing of a founding exposed an old fault: one ping to a node that had just died put off every verdict for 20 s.

## Lines and constants

Without their tests, the files that sign, keep, publish and follow the map had 1,667 lines and 30 constants. They now have 1,644 and 28.
The messages `Summary`, `Roles`, `Archive`, `Archived` and `Packed` went, and `Behind`, `Watch` and `Standby` came.
