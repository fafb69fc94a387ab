# One transport: sealed datagrams, with no connection

The mechanism is in [docs/internals/transport.md](../docs/internals/transport.md), and the figures at the fleet's size in [docs/results/scale.md](../docs/results/scale.md).

## The problem

At f130ff7 every lane had a TLS connection to every node that it used. The target fleet would have 6 million, each of which carries a
request every three seconds, and a storage host that rebooted would take 84,000 handshakes. A lost packet cost 40 to 200 ms. Relays, which an
operator had to choose, saved packets at the peak but no connection, and the simulator had never seen one. Nothing bounded the sum of a
process's queues: one gateway's credential could pin 64 MiB on each of 256 lanes.

## The rivals

**Links from host to host** are measured here by the relays of f130ff7, which is the loser's commit; e8843c2 has them deleted. A finished form
would also have ended the connections at the relay. It would have had the same packets and hops, so we did not build the rest. It would also have had to
hold every daemon's keys, or leave the handshakes, and a firewall could no longer have cut one process from another.

**Datagrams** were built whole. All three ran in turn on the same 16 virtual machines of 8 cores, each with 21 nodes in memory, a gateway and a load of 4 KiB
requests, 70% writes. The monitors had three more. The network is a tunnel, run by one thread on each machine, with a round trip of about 1 ms and an MTU of
60,000. **Each figure is one run** of 8 or 10 s. Latencies are the median machine's, in milliseconds. The datagrams' build also had the other changes of that hour,
but the same detector. No answer was wrong.

| | a connection for each pair | host to host | datagrams |
| --- | --- | --- | --- |
| **2,000 a second from each gateway:** packets for each operation | 7.8 | 6.2 | **5.2** |
| processor µs for each | **340** | 500 | 360 |
| p50, p99, p99.9 | 2.4, 8.6, 37 | 2.8, 14, 35 | **2.1, 4.7, 8.4** |
| **5,000 a second:** packets; µs | 6.7; **249** | **4.3**; 317 | 5.1; 274 |
| p50, p99, p99.9 | 5.5, 19, **33** | 5.7, 22, 73 | **2.9, 9.7**, 125 |
| **1,024 in flight from each:** operations a second | 135,000 | **647,000** | 298,000 |
| packets; µs; p99 | 6.9; 224; 1,180 | **0.31; 83; 59** | 4.8; 173; 463 |
| **twice each one's own peak, for 10 s:** served a second | 167,000 | **577,000** | 452,000 |
| longest wait; nodes sidelined | 14 s; 42 | 29 s; 42 | 13 s; **none** |
| largest node and gateway, in MiB | 52; 472 | 56; 637 | 52; 391 |
| TCP sockets on a machine | 6,000 | 6,000 | **148** |

The datagrams' p99.9 at 5,000 a second comes from four moments, of 60 to 250 ms, that struck all machines alike, with no verdict and no full socket buffer. That is how a stall of one virtual machine looks, but we did not prove it.

**Datagrams won, at a price.** Where packets are as dear as in that tunnel, which tops out at about 90,000 a second, relays have over twice the peak, and that peak is gone. But the
target's gateways send 2,000 a second each, too few to share packets, and there a relay is only two more hops: three times the p99, for 40% more processor time. At the target a host of 20
nodes sends about 100,000 packets a second, which is little for a real network card.

We expected datagrams to save processor time against direct connections at that rate too, and they did not: 6% more in this run. Most of an operation's cost there is waking
cold processes, whatever wakes them. They do save a third of the packets, since no acknowledgement travels alone.

## At nine nodes

Where every pair is busy, TCP batches well, so the aim was only to lose nothing. These are of 3eef4ac against e8843c2 or builds close to them, alternately on eight cores of
a machine that was very busy with other work. Two runs of one build differed by up to 40% there. The median pair has datagrams **4% behind for small requests, and 3% behind for large ones on an MTU of 1,500.** That is
within the noise, but it is not the gain that we wanted. Two profiles were alike but for one more point in `memmove`: a payload is copied into its datagram before it is sealed. On an MTU of 1,500 each packet is also sealed on its own.

| work for each core, datagrams against TCP, in each pair of runs | loopback's MTU | 1,500 |
| --- | --- | --- |
| writes of 4 KiB | 0.76, 1.00, 1.02, 1.08, 0.94 | 0.96, 0.81, 1.11, 1.06 |
| 70% reads | 0.88, 0.94, 0.93, 1.07 | 0.93 |
| writes of 1 MiB | 1.11 | 0.99, 0.99, 0.90, 0.95 |
| reads of 1 MiB | 1.14 | 0.87, 0.98, 0.88, 1.00 |

| 4,000 a second; two runs each | TCP | datagrams |
| --- | --- | --- |
| a node loses 5% of its packets: p99, in ms | 29; 47 | 2.8; 3.0 |
| the longest wait | 68; 187 | 12; 15 |
| a node is killed: the longest wait | 63; 42 | 56; 47 |

A sender's timer for its probe outlives the answer, and so wakes the thread once for nothing. We tried moving it whenever the thread had little to do. That saved 2 to 3% of
the wake-ups and no processor time that we could see, since other timers are as near, and was not kept.

## Keys without handshakes

With 1.5 million pairs and 10,000 requests a second, nearly every request is a first contact. So the cost of one decides the tail.

| option | a first contact costs | fate |
| --- | --- | --- |
| QUIC, from a library | a TLS handshake, and tens of KiB for each of 4,000 lanes at a node | not built: it is the old design over UDP |
| a key agreed from the two certificates | a signature check and a key agreement at each end, about 0.2 ms by estimate, which any stranger could make a node spend | not built |
| keys from one secret in the monitors' state | nothing | not built: a revocation must change every key at once, and a gateway that has lost the monitors cannot reach a restarted node |
| each node draws its own secret, and monitors cache it | two keyed hashes | **kept** |

The last needs nothing in the log or the map. A node can always issue its own tickets, so the monitors only save handshakes, and nothing depends on them.

At first a peer learned of a restart by being refused, and then asked a monitor. That put the leader on the path of a request just when it is busiest. Now the ticket travels ahead of the map.

## Acknowledgements cost as much as messages

TCP acknowledges in the kernel. Ours would wake two processes, and in a fleet where each pair speaks once in seconds nothing else is there to ride on. So a reply is not acknowledged
at all: it carries the request's acknowledgement, and if it is lost the asker asks. We never send bytes again on a timer, only a probe. A paused peer therefore gets nothing twice, and
the timer can be as short as 0.6 ms. A true loss pays one more round trip for that.

Probes have a budget, since everything is late at once under overload. By our arithmetic the first form would have run out on a link that loses a fifth of its packets, so a probe that finds a loss is now refunded.

## The pairs that stayed deaf

[collapse.md](collapse.md#left-unsolved) has pairs of nodes that could not hear each other for a minute after a storm. We read the links' code again and **did not find the cause.** The minute matches the longest that a
handshake was allowed to take, and up to 32 MiB of stale messages could also wait ahead of a ping; both are guesses. Between nodes there is now no dial, handshake or backlog in the kernel. A test plays 300 mixes of cuts, pauses, restarts, clocks
that go back and total loss, and then requires an answer between every pair within 600 ms.

## Retries

A gateway's own timers are now only a backstop, so retries that answer no news come out of a budget of one for twenty pieces. In the simulator, with disks offered twice what they could do, that cut the retries for each request from
65 to 4.9, nearly all after refusals. Credit from the nodes then removed the refusals. What is left comes from new intervals, which no budget may delay.

## Two bugs that a second reading found

- A peer that died with a frame's first few bytes sent left its receiver probing a closed port every millisecond, until it came back.
- A thief could number a stream so high that the true holder's could never follow it, even after the revocation.

Each now has a test, which failed first.

## What went with it

- **Couriers** took TCP and TLS off a node's thread. They raised one node's peak by a fifth and cost a quarter of the work for each core, and there is no TCP left to take.
- **Our own TLS record layer** ([tls-records.md](tls-records.md)) never showed a gain from end to end, and no block passes through TLS now. In its place we have other security code of our own, `cipher.rs` and `keys.rs`.

## Gathering packets from host to host, again

On 75 machines the peak is 942,000 a second at 3.6 packets each, where relays had 2.08 million at 1.1. We did not bring gathering back, since the target gives it nothing to gather. A gateway sends each storage host 27 requests a second.
One storage host sends another about 1,000 packets a second, so halving those means holding each for a millisecond, twice in a write whose whole budget is two. And an MTU of 9,000 holds only two blocks. Gathering pays only where one thread carries a machine's packets, as here.

## Overload, in the simulator

`sim/tests/saturation.rs` offers twice the peak. These are its retries for each request, where the target is 0.1. The runs are chaotic: unrelated changes have moved a figure threefold.

| limit | processors | disks | network |
| --- | --- | --- | --- |
| at c4772ed | 1.07 | 0.17 | 3.9 |
| with messages held on a full path, and fewer false lags | 0.74 | 0.18 | 0.24 |
| and no working node lags under overload | 0.05 to 0.09 | 0.08 to 0.19 | 0.06 to 0.20 |
| and a backlog that grows is not taken for a flood (5ef0dca) | 0.09, and one node sidelined | **5.0** | **0.54** |

Most retries came from new intervals: the busiest node's queue looks like a stall, and each drop and return has all that its groups hold sent again. The last row took away the one thing that kept an open loop's backlog at its gateway.
What is missing is a queue at the source that does not depend on being taken for a flood. [windows.md](windows.md) has since built one. We sketched windows by delay, for a volume and for each of its groups, and built neither. The first lets one slow group block a volume, and the second leaves too much in flight.

## The stall of 8.5 s

It came back on seven machines with no fault, as a p99 of 15 s. Only writes waited, only those of each gateway's hottest volume, and until the load ended. At 25 ms a request, that volume's backlog was even enough to pass for a flood's, and it was then served at a fraction of its load.
5ef0dca tells the two apart, and the same scenes then had a p99 of 45 to 52 ms. The first stall has the same marks in its reports, but we did not run that build again.
