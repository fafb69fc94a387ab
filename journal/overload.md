# Busy is not dead: overload without false verdicts

**The problem.** At the peak on 97 machines about 25 live nodes were declared down, 16 were sidelined for their links, and a
node that really paused was missed for 2 s. None of it had ever happened on one machine, where the loopback drops nothing.

**Reproducing it.** `bench/overload` puts one "machine" of 8 nodes among 96 behind a link of 40 Mbit/s with a queue of 500 packets,
and runs a closed loop, so that everything in flight piles up there. Our first try shaped packets on the way *out*. That tells
the sender of each drop, TCP behaves quite differently, and we got cuts but no deaths. Shaped as they arrive, it showed all three symptoms.

| single runs, on a busy machine | at 95379ec | with the changes below |
| --- | --- | --- |
| requests a second at the peak | 19,000 | 26,800 |
| false verdicts in about a minute | 137: 10 deaths, 126 cuts, 1 sidelining | none |
| a real pause on another machine | not found in 5 s | 409 ms |
| a real pause on the swamped machine | not found in 5 s | 1,546 ms |
| the longest wait | 22 s | 17 s |

Three later runs on a quiet machine (cc54668) had no false verdict either, but found the pause on another machine after 0.3 s, 3.5 s and more than 5 s. So that row was lucky,
and something still makes the monitor patient with all; it was the uproar at each onset ([collapse.md](collapse.md)).

The last row is TCP's: with more connections than the queue has places, a few starve. Fewer connections cure that, and patience does not.

## Four causes

**We closed the links ourselves.** Bytes unacknowledged for 1.7 s closed a link, so that a healed cut would be noticed soon. To the monitor
that looked just like a crash, and each redial added a handshake to the queue. Nor could a redial succeed: it was abandoned
after 500 ms, less than the round trip through two full queues. Linux 6.15 can cap TCP's doubling at a second, which gives the same
recovery without closing anything. On older kernels the short limit stays.

**Lateness made traffic.** A gateway pinged every 20 ms for any request over 10 ms old, a primary probed each group every 50 ms,
and a write was sent again after 200 ms. At 200 ms of latency that was twice as many packets about a request as for it. All three
now back off with the age of the debt. The complaint still comes after 150 ms of silence, so failover is no slower.

**Patience was one number for the whole fleet.** So it was too short for the swamped machine and too long for the rest. We considered:

- *A longer fixed time.* Flows were silent for up to 13 s; no failover target survives that.
- *Asking other nodes to ping the accused,* as SWIM does. It sends more into the full queue, and cannot tell overload from a partial cut,
  in which some reach the node and some do not. Not built.
- *Learning from false alarms.* This is the one kept. A complaint is now withdrawn when the accused is heard after all. A death, a pause and a cut never
  produce a withdrawal, and overload produces hundreds, so they cost nothing when all is well and measure just what we need. Each is put down to the end that
  is at odds with more places, and patience is kept by failure domain (`leader/strain.rs`). A domain needs two such nodes, so
  that a lone node that pauses now and then buys no patience for itself.

Two things went wrong with it. A cut is looked for on every link, so it finds the unluckiest, and at the onset there is no history yet: 8 false cuts (with the first kind of shaping)
remained until a cut had to last twelve times the false alarms, and 1.5 s where quarrels are piling up. And we let strained domains
explain away the *uproar*. In a cold start every domain is strained, so the long patience of an uproar was lost, and the next 1,500-node run had 269 false deaths.

**A full link looked like a sick one.** "Busy" meant that a node had more to do than its peers; behind a full link it has *less*. We first asked
whether the node's own demand had risen, which failed in a flood: hundreds of large frames share the link, and for seconds none is finished.
Now slow links are excused if several nodes of a domain turned late together while the *cluster's* demand rose by 40% (`health/crowding.rs`). The same loss
at an unchanged load is still convicted, and a simulated test holds each side. A link that fills up under a load that creeps up over minutes
cannot be told from one that has turned bad, and its nodes are sidelined.

## Nodes sidelined for their own repairs

A wait is excused if the disk works about as fast as its peers can. What they can do was the median of every node's remembered peak, and a peak
fades only while the disk is working. In a trial nine peers are probed; with nine nodes that is everyone, and with 90 the median was that of idle disks, which in the
simulator still claimed 163 MB/s after they had been limited to 1. It is now the panel's median: five false verdicts in four simulated rebuilds became none.
We could not reproduce it on real processes this time (17 rebuilds at 90 nodes, 11 of them with the old code), so only the simulator shows the cure.

## A node that returns too soon

After a cut each link comes back at its own next retransmission, up to a second apart. A node was readmitted as soon as the
monitor's link did, and could be a primary again before a gateway's had. We think that this was the unexplained stall of 189 ms as a cut healed, but
never caught it. A node that has not restarted now waits 1.2 s, unless a group needs it.

## Memory in a flood

We suspected the allocator and the buffers of idle links. But idle links hold nothing, and nodes that kept up hardly grew: the large ones were
behind the narrow link, holding what was in flight. A volume's window now shrinks when its pieces wait over 400 ms or are turned away, and the room for waiting
requests follows the disk's size instead of being 64 MiB. With 64 floods and one narrow machine among 48 nodes, the largest went from 48 and 54 MiB to 38 to 41.
Each group may still hold one entry of 256 KiB, so 130 stalled groups can take 33 MiB: that reserve is what keeps tails from deadlock.

## A rebuild that swamped the machine

The first real rebuild among 1,500 nodes moved 1.5 GiB in 2 s, and raised p99 tenfold; in a rebalance, the same overload made the monitor take 1.4 s over a pause. Each node
saw about five requests a second, which is no evidence at all, so 131 copies ran at their starting rate on 32 shared cores. Starting at a third of that changed nothing (9.2x, then 9.9x): even
the floor is too much when it is multiplied by 131. We did not cap the cluster's copies, because on real hardware that is the parallelism that makes a rebuild short.
A node with few tenants has one dense signal, though: it sleeps before each piece, and wakes late if the processors are taken. It now rests for a hundred times its lateness (`pacing/courtesy.rs`).
With 150 nodes on 8 busy cores, one run each, p99 while copying was 0.94x, against 4.8x with the pacer of 9126abb, and the copy took 2.3 s instead of 0.9.
At 1,500 nodes (cc54668) the rebuild's p99 was then 1.28x, 1.33x and, on a noisy host, 2.13x, and the pause was found in 365 ms.
