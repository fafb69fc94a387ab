# A return that costs what was missed

**The problem.** A drop took 3 ms, but the way back was a catch-up: the copy was marked incomplete and listed every chunk, which
takes 29 s on a full 10 TB node. Every new interval began that again, and a drop threw a scrub away. So a node could be left out only
on a sure verdict, and every shorter stall reached tenants whole. A reflex needs a return as cheap as the drop.

Unless they say otherwise, the figures here are from the simulator, which charges nothing for listing chunks or for encoding messages.

## What to send a node that comes back

| option | cost of a return | why not |
| --- | --- | --- |
| catch up, as before | what is stored | 29 s on a full node |
| remember which chunks were written, and catch up those | two round trips and a read of checksums for each chunk | The copy is incomplete meanwhile, so it is no use as a former member. Not built. |
| read the missed entries back from the journal | what was missed | Checkpoints free the journal within moments, and holding them back would stall tenants. Not built. |
| **keep applied entries in memory, and resume by position** | what was missed | Chosen. It costs a copy of each write while a group is short, and up to 64 MiB. |

Three nodes with 1 ms writes, 4,000 requests a second, 30 pauses of 100 ms. The time is from the order until every group has three members:

| | chunks on each node | median | worst | listings |
| --- | --- | --- | --- | --- |
| nothing retained | 128 | 3.8 ms | 29 ms | 1,015 |
| nothing retained | 16,384 | 3.8 ms | 27 ms | 969 |
| retained | 128 | 3.5 ms | 12 ms | 0 |
| retained | 16,384 | 3.2 ms | 12 ms | 0 |

The last column is the one that matters, as listings are what cost seconds on a real node. No return was timed on a real 10 TB index.
On real processes and a busy machine, 15 s of stalls once a second gave 61 lags, copied nothing and rebuilt nothing.

**Which entries go when memory is short.** Taking from the largest group would let quiet groups survive a long absence, but gives a busy
one no promise at all. Taking the oldest of any group gives every group the same window of time, and a stall is a length of time.

**A cursor, not a stream.** The old primary pushed every entry at a learner and gave up on it at 8 MiB behind, and one lost message cost a
catch-up. A feed is now a cursor with a window, so a stall, a lost message and a return are one case.

## What a change of interval costs tenants

The same cluster, with 128 and with 16,384 chunks on each node. These are p99s over the 10 ms after each order to drop:

| | writes | reads |
| --- | --- | --- |
| no change | 1.8 ms | 1.2 and 0.3 ms |
| writes wait for the no-op to commit | 3.0 and 3.0 ms | |
| reads wait for it | | 2.2 and 2.1 ms |
| **neither waits** | 2.6 and 3.0 ms | 1.2 and 0.6 ms |

We expected the larger gain from letting writes follow the no-op at once, since that saves a round trip and a flush on paper. It is
barely visible: the tail is made of writes that were in flight, and those need the no-op's flush whatever we do. That flush cannot go.
Without it a discarded tail of a later interval could still win a peering. The gain was in reads, which never needed peering at all.

A primary that is a witness could also open the interval without waiting for its backups' reports. They send those unasked when the map
arrives, and the gateway's retry takes as long, so this would save nothing. It was not built.

## Long work

Only a repair's open questions end with the interval. We thought of letting questions and answers cross intervals, but an answer from a
log that two old disks have since lost would then be believed. Asking again costs at most 16 pieces for each change.

With a stall each second among nine nodes, a rebuild took 15.9 s against 20.5 s when calm, and a scrub 39.5 s against 42.3 s. That they
were quicker is no merit of the protocol: repair is paced by tenants' latency, and we did not look into why the pace rose.

## What went wrong

- **Catch-ups that survive a change got a start on urgent ones.** After a second death they asked at once, while a group with one copy
  still had to begin its feed. That group got its second copy in 425 ms instead of 400. Other repair now yields from the map on.
- **A starved host was sent everything.** Its feed used to be dropped and begun again with a slow catch-up. Resuming sent it all that it had
  missed instead. A sidelined node's feed now begins again with a window of one entry.
- **A quiet group never fed its laggard.** The primary looked at its learners just before the no-op committed, and nothing made it look
  again. Thousands of seeds passed, since any later message cured it. A story that expected a joiner found it.
- **A lag during a drain would have moved data.** Only home nodes were learners, so a member away from home would have been dropped for good by one hiccup.
- **The monitor could keep a stale mark for ever.** A member that finished its catch-up just as the interval ended, beside a dead third, was sound to its
  primary and stale to the monitor. The group waited for the dead node. This was so before lagging, and a model of the protocol pointed to it.
- **An open link was too little for a lag's roll call.** That had done for a verdict, which takes seconds of evidence that the others are well. On real
  processes, three nodes were stopped together and two came back with old disks. The third had been dropped from 62 groups, which then needed an
  operator. Lags leave no log, so we could not see when; a story shows that being the first to be found stopped is enough. A lag now waits for a witness to answer a
  ping. At first a node that was still booting answered too, old disk and all, and 30 groups were left to two such. A node that truly lagged just before the other two went back still needs `node salvage`: nothing can prove that they wrote nothing without it.
- **Five of the first 26 sabotage patches were not caught.** Two were too weak, and three had no story or the wrong one. A rule that
  seeds do not catch within 3,000 runs now has a story.

## Telling a large cluster

We first did the obvious things. Planning a lag costs only its own groups, promotions are gathered, and a change goes at once only to those
whom it concerns, while the rest hear in rounds. We expected that to be enough. It only moved the cost about: the map was one sequence of deltas, and every
process needed all of them in the end. A lag changes about 160 groups three times or more, which is 10 kB for each process.

`examples/lags.rs`, with 300 nodes and 200 gateways. The traffic is that of the monitors.

| lags a second | everyone hears everything | p99 | longest | **summaries** | p99 | longest |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | 0.3 MB/s | 0.56 ms | 0.7 ms | 0.3 MB/s | 0.56 ms | 0.8 ms |
| 3 | 16 MB/s | 0.56 ms | 0.9 ms | 0.5 MB/s | 0.58 ms | 1.0 ms |
| 30 | 155 MB/s | 0.88 ms | 76 ms | 2.6 MB/s | 0.68 ms | 0.9 ms |
| 100 | 159 MB/s | 1.13 s | 1.44 s | 5.9 MB/s | 0.75 ms | 0.9 ms |
| 300 | | | | 13 MB/s | 0.78 ms | 1.0 ms |

The waits came from the window that protects Raft's heartbeats from the leader's own sends. Without it, 100 lags a second gave a longest wait of 1 ms, for
438 MB/s. The target has eleven times the processes.

With summaries, 1,500 nodes and 1,000 gateways, and 30,000 requests a second. No return needed a catch-up. The roll call below did not yet ping,
and adds up to about 500 small messages to each lag.

| lags a second | messages a second | traffic | p99 | longest |
| --- | --- | --- | --- | --- |
| 0 | 23,000 | 1.1 MB/s | 0.56 ms | 0.7 ms |
| 30 | 71,000 | 3.5 MB/s | 0.66 ms | 1.2 ms |
| 100 | 119,000 | 8.7 MB/s | 0.73 ms | 2.4 ms |
| 300 | 233,000 | 21 MB/s | 0.76 ms | 2.8 ms |

Whether one real core can handle that many messages has not been measured.

| option | gain | why not |
| --- | --- | --- |
| pack a change into 5 bytes, and merge a round's deltas | about ten times, by arithmetic | It still grows with lags times processes. Not built. |
| send each process only its own groups, and let gateways ask the leader | | Most requests to a cold group would go through one machine. Not built. |
| **the same, but gateways learn from the node that refuses them** | 60 times at 30 lags a second | Chosen. |

What made it small was to leave out only changes that keep a group's nodes the same. Then a gateway with old roles always reaches a node that knows
the new ones. And a gateway takes roles only once its map has reached their epoch, so no later delta can take it backwards.
The price is a round trip for the first request after a change, and that nodes cannot pass the map to each other. So small clusters do without.
