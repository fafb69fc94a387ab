# The monitors under overload: why they collapsed, and what bounds them now

**The problem.** Among 1,500 nodes on crowded hosts, a cold start took 130 s and 28 terms. Later, with one machine sick, another restarted and every relay stopped,
there were over a thousand false verdicts, and the leader was at 100% until we gave up ([scale.md](../docs/results/scale.md)). The data path's share in that is in [relay.md](relay.md).

Everything here was measured on one machine that was busy with other work, or in the simulator. None of it has been run on separate machines.

## What the records showed

- In the cold start the epoch stood still for 90 s, and each deposed leader learned of it seconds late. So the leader's *queue* was seconds deep, and not its log busy.
- Of the 1,900 cuts on record in the collapse, 1,252 accused one machine. Yet 46,000 groups of 65,536 were degraded, with seven nodes down. A node with two cuts was kept out of acting
  sets *whichever end it was*, so one sick machine took out everyone who talked to it. Each cut then had all those groups planned again.

**Reproducing it.** `bench/collapse` gives the monitors of 300 nodes 0.12 of a core and 9,400 packets a second, with a queue of five seconds. Our first try only starved the nodes of processor time, and the old
code recovered in 4 s. It took links that drop packets for half a minute. Even so it shows a slow recovery, and not one that never ends.

**Wrong guesses.** From reading we had suspected `Cuts::decide`, which hashed and sorted for each quarrel on each tick. In a profile of the old leader in the storm it was under 0.2%. No function of ours had 2%, and 58% was the kernel, the shaper included: the cost
is the packets. And we had taken the cold start's 78,000 packets for complaints. In the simulator (750 nodes, a leader's link of 20 MB/s) each node sent 37 messages a second: 21 reports of groups, one for each turn in which any group became
active, and 13 requests for the map. At 1,500 nodes that is 56,000, before TCP's acknowledgements. The simulator has no handshakes, so real complaints come on top. It is now 25, over a start of 1.6 s that is mostly the first burst.

## What was chosen

**An allowance for each process, fixed by the cluster's size** (`wire/uplink.rs`). A burst of eight keeps a lone failure as quick as before. We considered having the leader hand out credit by how busy it is. But that word would come through the very queue that is
full, and half a second late at best; a bound that each process works out from its map needs no message. Heartbeats, reports and requests for the map now also share a packet, which took the steady rate from 36% of the limit to 24%.

**A slow leader keeps its nodes.** After 600 ms without an answer a node used to send *everything* to the next monitor, which dropped it and answered each message with a redirection. So a slow leader stopped hearing heartbeats. Now only the question goes there.

**The leader times its own queue** (`leader/lag.rs`). Its clock already stood still while it was not running, but a queue in front of it is invisible from inside. Counting the heartbeats that arrive does not show it either: a queue that is
overfull by a third still delivers three quarters, while its delay grows without end.

**A cut is held against the end that has more of them.** A greedy cover would blame fewer nodes still, but one cut could then change the standing of nodes far away.

**Rests.** The more groups are unsettled, the further apart the leader's changes are. With half of 600 nodes silent for 8 s there were 2,439 epochs before, and 62 to 149 after.

**Editions**, since [deleted](cold-start.md). Nodes already passed the map on when no monitor answered, and were then believed. Doing that always would let one node forge the map, revocations included, for hundreds. Signing the map would need a key in the
simulated core, and a signature for each epoch; a hash in the leader's referral needs neither. Only news of half the groups or more goes this way, since a holder that has just died costs 2 s, and a failover cannot wait for that.

| simulated cold start, MB at the monitors | 375 nodes | 750 | 1,500 |
| --- | --- | --- | --- |
| before (cc54668) | 122 | 474 | 1,876 |
| with editions (88101fe) | 22 | 29 | 48 |

**The commit leaves first.** The leader used to apply an entry and then tell the followers, who applied it in their turn. With a heavy entry that was two silences, each of which could cost an election. We reasoned this from the code, and have not shown that it helps: leaders this short of processor time still change.

## What it gave

| `bench/collapse`, 300 nodes on nine shared cores | before (2439ba2), two runs | the allowance, lag, rests and cuts alone, two runs | with editions and the rules below too (88101fe and just before), four runs |
| --- | --- | --- | --- |
| every group active, after the links recover | 22.6 and 16.5 s | 23.0 and 20.3 s | 4.7 to 8.4 s |
| verdicts on machines that were neither starved nor killed | 15 and 13 | 40 and 106 | none |
| the leader's packets, against its limit: mean, and worst second | 68 to 89%, 100% | 35 to 47%, 75% | 44 to 49%, 75% |
| its queue | 0.8 and 2.0 s | 0.01 s | 0.01 s |

So bounding the leader's load emptied its queue, **and made the verdicts worse**: a leader that keeps up convicts faster. Most said that the node's links had closed, which is taken for a crash after 30 ms. On a link that drops most packets the
daemons close their links themselves. While the fleet is overloaded, a closed link now proves nothing, and a new leader waits longer for those it has not heard. That has a price: a machine that was really killed in the storm
was not all out when it returned 4 s later. So we tried believing a closed link if the node's heartbeats had been steady until then (b054cf9). Its one run had 12 false deaths, and we took it out again.

With the data path's changes as well, which sideline the starved machine, the last code (f34881e) was uneven. Its four runs were active after 1.2 s, 2.3 s, about 10 s and **over 15 s**, with 0, 1, 0 and **29** verdicts on
other machines, and up to three changes of leader. The machine's other load varied too, and the script then left 30 idle nodes behind after most runs, up to 150 in all. The monitors' processor is still full throughout the storm; at this share it is 85% full when all is well.

## A pause that was found after 0.3 s, or after 5

Logging the leader's patience in `bench/overload` showed 10 s, in an uproar whose false alarms had lasted 65 ms. The onset of any peak makes an uproar, and an uproar gave 200 ms for each node that was accused. But a death is judged by silence towards
the *leader*, and the leader was hearing everyone on time. Now an uproar excuses a death only while heartbeats are late in several domains. Three pauses on a healthy machine were then found after 350 to 431 ms, and three on the swamped one after 1.2 to 1.6 s.

## The long wait after half the fleet returns

We put it down to the one machine, and did not cure it. In the simulator 450 nodes of 900 return from 8 s of silence, and the longest wait is 8.002 s, so the protocol waits for nothing. But every node must read changes to nine groups in ten, and
peer nearly all of its own again. As real processes they share the cores for that: among 1,500, some were still taking in the verdict five seconds after their return. We then suspected handshakes, as new primaries meet their backups, and
played it three times on one cluster of 600 nodes and nine cores. Handshakes took 11 s of processor time in the first and 1 s in the second, but the longest waits were 12.7, 11.5 and 11.3 s, so they are a quarter of it. The old code's was 17.1 s.
With 1,500 nodes, on 32 cores that others were using, it was still 23 s.

## Left unsolved

- In one storm, two pairs of nodes stayed deaf to each other for a minute after the links had recovered, until we stopped; in the run of over 15 s, three pairs were cut some 20 s after. Their groups wait until the cut is
  proven, and then serve. It did not recur while the sockets were being recorded. A later reading found one way to be deaf for good, and mended it:
  a link that was lost just as it arrived left its messages waiting, and only a message that finds none waiting starts a dial. But that needs a relay or a revocation, and this storm had neither.
  We also suspected TCP's congestion control, which is BBR here. But 400 bare connections that were choked for 25 s all caught up within 8 s, with BBR, CUBIC and Reno alike.
- One cold start of 1,500 nodes, on a machine with a load of several hundred besides, took 33 s but changed leader once. Fifteen nodes that had not reached the new one 13 s later were declared down, for up to 6 s.
- In that same run, whose healthy p99 was already 50 ms, a request waited 4.9 s during a rebuild. At 600 nodes the longest was 62 ms.
- The nodes of a host that has been sidelined, and is still swamped, are declared down or cut from time to time. They serve nothing by then, but it is noise.
- While the whole fleet is overloaded, a node that really dies may be missed for 10 s, and longer if the leader lags.
