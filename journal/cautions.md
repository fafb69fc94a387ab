# Cautions: the map says what nodes must refuse

**The problem.** In four bugs the monitors knew, or could know, that a group must not serve, and its nodes did not: a stale member led ([rescue-5](bugs/rescue-5-a-stale-member-went-on.md)),
a writer was unheard, or its proof had been voided for another group's sake ([leads-13](bugs/leads-13-a-gateways-proof-was-not-waited-for.md)), or all members were on one machine ([leads-29](bugs/leads-29-a-write-on-one-machine.md)).

| how nodes are told | verdict |
| --- | --- |
| Not at all: the leader ignores a stale primary | Built, and kept for format 8. It is not enough, since the primary serves in the next interval that anything else begins. |
| In the welcome | It misses a node that is found stale while it runs, and a node that joins the group later. |
| In a message of its own | It can be lost, or come after the interval that it is about. |
| **In the map** | Chosen. The fact comes in the epoch of its cause, and every node has it. It took one new part of the map in format 9, for all four. |

## Waiting for a silent gateway

[An earlier attempt](bugs/own-2-a-gateways-evidence.md) gave this up, since a dead gateway then stopped its volumes for good, and argued that nothing better exists. That argument shows only that a dead gateway cannot be told from one that is cut off.
The same is so of nodes and monitors, and for those Ballast waits until an operator decides. It now does so for gateways, in the same case: every member of some group has lost power. It supersedes that page's three sections on a gateway that is not heard.

Three things keep the wait rare. It is not begun after proved restarts, or under `trust-disks`. A lane that gave a volume back, or lost it, is forgotten once saved marks cover its writes, which takes a few seconds. And a gateway that comes back with no proofs ends it at once.

A deposit does not end the wait, though that would spare an operator some work. Members that are silent only to the monitors can go on acknowledging writes after it.

The same page argued that no fixed number of gaps can be exact. That holds, but they can be safe: while a lane is awaited, the oldest two are joined. The price is a needless salvage, if another lane has kept a proof through 32 power cuts during one wait.

## What is left of own-2

The gateway's host loses power with the members, and starts again. Take two runs: in one a write is acknowledged just before the cut and every member's disk forgets it, and in the other it is never sent.
Afterwards every disk and every memory is the same in both, so Ballast must do the same in both. To serve is wrong in the first. To wait is to wait after every such power cut, for an operator who cannot know either.
Only something durable that learns of each write before its acknowledgement could part the runs, and that is one more copy, whose disk can lie as well. `the_loss_is_noticed_though_the_gateway_has_forgotten_too` is expected to fail. Its gateway now starts again, since one that stays away is waited for.

The window has narrowed in kind: a cut, a stop, a takeover and an unrelated order no longer open it. In time it is still the 0.75 s by which the saved marks lag. More frequent heartbeats would shrink that in proportion to the monitors' load, and never to nothing, so they were left alone.
