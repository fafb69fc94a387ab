# Going to 1,500 nodes: what broke

The figures are in [docs/results/scale.md](../docs/results/scale.md). The simulator ran 1,500 nodes at the first try, and was no guide to any of
what follows: there, processors and the leader's link were never the limit. Everything that broke was a cold start feeding its own load.

**The first 1,500 processes never started.** On a busy machine they had not served after four minutes, at a load average of 1,500. We
went on with 300 nodes, and then with 600 on six cores, which is twice as crowded.

| found | cure | effect |
| --- | --- | --- |
| 69% of the CPU was handshakes: the certificate library's default key is P-384 | P-256 | 97 to 41 CPU seconds to start 300 nodes |
| each boot began an interval in its groups, and sent that to everyone | a cold start's boots are gathered into one entry | not measured alone |
| a starved node looked as if it had lost the map, and was sent it again | the leader repeats itself only when the node says that it has missed something | with the next two: 5 leaders in a start became 3 |
| every group asked every silent peer again each 50 ms | a silent peer gets only pings, and those thin out | |
| every handshake had 10 s, so all ran out together | the time counts from the last progress | |
| the leader was runnable but not running for 13 s, even at nice -15 | `up` lowers a crowd of nodes; the monitor raises itself if it may | one leader, and no false verdict, at 600 on six cores |

A wrong guess: we took the lost elections for long turns of the leader's loop, and profiled it. It was hardly running at all. And nice 19
for the nodes was too much: beside other work their p99 was 236 ms, so it is 10.

**On separate machines it failed again, differently.** All 1,500 nodes joined in five seconds, and then there were 100 elections in two
minutes. Each new leader began to send everyone the map, some gigabytes, as fast as it could write; its own heartbeats queued behind that, and it was
deposed. On one machine the loopback had hidden this. We had paced the sending by the leader's CPU, when the limit was its link. Now about five
whole maps are unacknowledged at a time, and a group at home is sent without its acting set. The next start had one leader, and served in 31 s.
Having nodes pass the map on to each other would remove the square from this; at 30 s we have not needed it.

**Deltas in rounds.** A rebuild makes an epoch for each group that finishes, and each woke the whole fleet. Those whom a change concerns still hear
at once; the rest hear at most every 0.3 s at 1,500 nodes. We did not measure this alone.

**What we did not solve then** (for what came of it, see [relay.md](relay.md)). Throughput for each machine fell to 14% of a small cluster's. Ballast's speed comes from batching on each link, and a node
with 260 peers and 230 requests a second has nothing to batch. The design that would help is one link between two machines, shared by all their
nodes; or fewer peers for each node, which would slow rebuilds. Neither was built. Crossed dials also leave two links between most pairs of nodes
after a cold start (107,000 for about 55,000 pairs), which doubles its handshakes.

## Three runs before the last change

These were at cc54668, on one machine, and [docs/results/scale.md](../docs/results/scale.md) has the three that followed at 402a195. One had a noisy host: its processors waited 400 s in all for the host's,
against 49 and 4 s. It has rows of its own; the others show the worse of two. While data moved, the rebuild's p99 was 1.28x, 1.33x and 2.13x, and
the cold starts took 31, 39 and 52 s. There was no false verdict. Peering and pacing were among the changes in between, and the hosts differed too, so we claim no cause for the difference.

| nodes | incident | p99 | p99.9 | bursts' p99 | worst volume's p99 | longest |
| --- | --- | --- | --- | --- | --- | --- |
| 1,500 | a disk 50 ms slow, isolation off | 2.2, 2.3 | 3.3, **51** | 3.2, **51** | 1.01x | 52 |
| | noisy | 8.5, 7.2 | 13, **51** | 12, **52** | 0.84x | 55 |
| 1,500 | the same, isolation on | 2.2, 2.2 | 3.0, 3.1 | 3.2, 3.4 | 1.13x | 51 |
| | noisy | 5.7, 10 | 12, 23 | 9.4, 16 | 1.67x | 80 |
| 1,500 | a node dies; 244 peers rebuild 1.5 GiB in 3 s | 2.3, 2.5 | 3.0, 5.1 | 3.3, 3.7 | **1.65x** | 82 |
| | noisy, in 8 s | 4.3, 9.3 | 7.5, 18 | 7.4, 17 | **2.55x** | 88 |
| 1,500 | a node pauses for 40 s as four drains move 2.1 GiB | 2.3, 3.9 | 3.1, 7.8 | 3.3, 6.9 | **3.40x** | 321; 13 on its return |
| | noisy | 3.9, 6.7 | 6.0, 17 | 6.0, 14 | **2.92x** | 347; 8 on its return |

## The true shape: 1,000 gateways and 60,000 open volumes

The runs are in `results/fleet.json`, and each figure here is of one run. Calm, the first try worked. Every incident failed, and the simulator had shown none of it, since it has no limit on packets.

| found | cause | cure | effect |
| --- | --- | --- | --- |
| a reboot of 20 nodes held requests for 1.5 s, and 80 returning for 6.1 s | a death or a return changed each group's list of learners, and so went to all 2,500 processes: about 160 MB, by arithmetic. Small urgent news waited behind it | a group's home counts among its own nodes, so these are changes of role. Small news passes large | 0.63 and 1.1 s, on other machines |
| 78 of those 80 were sidelined | they were probed while they waited for the map | a node with no map is waiting for the leader, and comes back only once it has one | 6 of 80, before the second half of that cure |
| under stalls, a quarter of all requests were refused once | each lag outdates the interval that every gateway knows, for 130 groups, and moved the primaries for 5 s | requests name an epoch that every node has, and a first lag gives the primaries back at once | 0.25 to 0.12 retries for each request, of which 0.08 were left from the cold start |
| **an idle cluster never finished its cold start**, and turning isolation off did not cure it | a million packets a second, of 150 bytes each. Late groups repeated their questions, which made more nodes lag, which began more intervals. The network queued and lost nothing, so no window ever closed | a session holds new messages while an acknowledgement is 50 ms overdue. Drops and returns go in steps | clean in 33 s, and nobody sidelined where 459 had been |
| the leader lost election after election | each probe's answer was compared with every pending probe, by the names of their hosts: 56% of its time | the cheap test goes first | 4% |

We thought of letting a node serve a request from an older interval, which would end the refusals altogether. But a try that the gateway has reported as failed could then land later. Naming a later epoch needs no new rule, since a grant already does that.

**Holding messages made pairs deaf.** Its first form held repeats too. If the timed packet lay beyond a gap that had yet to be sent again, nothing ended the hold. Ten minutes on real disks found it, and the transport's 450 storms had not. It now has a test.

**Wrong at that time,** and mended below. On 75 machines a cold start takes about a minute, where f130ff7 took 3 s with 72 gateways. Some nodes wait that long for the map, and lag meanwhile. The leader's history then held 28,000 changes for everyone, which we take to be substitutes for those nodes.
Capping a burst of lags, and serving nodes before gateways, did not cure it. And at 375,000 requests a second the leader uses its whole core, on no one thing: the largest is the ledger of delays, at 9%. Under such load, and while 58,500 volumes were being created or opened, the lead changed 27 times in six minutes, and some volumes could not be opened. We did not find which rule hands it over.

## The leader's work, bounded

We ran the true shape three times on 19 machines, with a profile of the leader. Its cost was in many places, which is why no one function had stood out. Most of them grew with how often nodes are named as late, and under load every node is named all the time.

| found | cure |
| --- | --- |
| each node that a gateway named had the roles of all its 131 groups sent back: up to 25 kB for a report, 4,000 times a second | only a node in trouble has them sent. A healthy one refuses the request itself |
| each account in the ledger had up to a thousand accusers, and all were faded and sorted twenty times a second | sixteen, and a sum for the rest |
| every naming could start three probes, and every turn of the loop looked at all that were pending | a budget, which the longest waits get first; and the next deadline is kept |
| every renewal of a lease was a round of Raft | one round in a tick |
| `volume create` asks for the status, which took 45 ms, and sixteen came at once. With the leader on two cores, the lead changed 25 times in 45 s | such questions share an answer, and the leader rests after each |
| the first lag turned summaries on, and that sent all 2,500 processes the whole map, in the middle of whatever had caused it | summaries go on from the deltas that were kept |
| 80 returning nodes fetched the map over one link, 80 times | one fetches it, and its neighbours have it from each other |
| an idle leader passed 36,000 packets a second | reports ride with heartbeats, and a large fleet has no rounds |
| a gateway that needed a later epoch while it was asking for an earlier one forgot that, until its next check half a second later | it asks again at once. We found this by reading, and have not measured it alone |

The cold start then took 6 s from the last node's start, with one leader, and 59,520 volumes were created and opened in about 4 s. The longest wait as 80 nodes returned was 104 ms, where it had been 1,122. These were other machines, so part of that may be theirs.

**A cure that did harm.** We first let the leader read only 128 links in a turn, so that Raft would never wait long. On a slower machine each turn then spent 30 ms on sending, and a gateway's question waited a second to be read. The limit is now 1,024, and a leader whose queue is long begins only five lags a second.
That run's cold start also took 30 s, since 430 nodes were lagging before there was a group to lag in, and they came back in steps.

**Why untouched nodes were sidelined.** There were two causes.

- *The machine was slow.* In one run 83 nodes of one machine were sidelined. Its host had taken 1.2 of its cores, its disks in memory had a p99 of up to 80 ms, its bare round trip reached 500 ms, and it alone lost packets. That verdict is right.
- *The leader was slow.* With the leader's link full, every probe took 250 to 700 ms, and 87 nodes all over the fleet were sidelined for the spread in that. Another 123 were sidelined while their machines were starting. Lagging now counts against nobody before the founding, or while the leader is behind, or for as long again after.

**Lags under load still cost more than they save.** With those 16 machines three quarters busy, p99 was 123 and 138 ms with isolation on, and 41 with it off. In the simulator, which has processors to spare, the same rate of lags for each node only took p99 from 11.9 to 12.8 ms. A lag is about 3,500 messages, and some 800 of those are the leader's.

**Left alone.** A commit that finds nothing to ride on within 0.2 s goes in a packet of its own. By our arithmetic that is a tenth of the packets at 400,000 requests a second, and almost none at the target. Deleting volumes one by one runs at 400 a second, and fills the leader.

**It was not enough.** On 69 machines the lead never changed and nothing failed, but the leader's thread was still full from 380,000 requests a second. No function had 4% of it, and a third was the kernel.
Nodes were then sidelined by the hundred, and this time we were wrong: their machines ranked anywhere by bare round trip, and most of their disks had a p99 under a millisecond. Their probes had taken up to a second.
The leader's own pings show its queue only as the quickest node sees it, so the excuse above misses a few links that are slow. We did not record the links, and do not know whether they lost packets. Two things are untried: counting a lag only if a peer has also waited, and moving the links to other threads.

**One machine.** `bench/shape` first spent 150 s deleting its volumes after each step, and polled the status from ten loads. It does neither now. On 16 cores it still collapsed at 10,000 a second. `ballast up` lowers the nodes, so a thousand waiting gateways took over half the processors from those that they waited for.
A third of the nodes' time was their tick, which looks at every group. Ticking only the groups that had been touched did not end the collapse, and a test of repair on slow disks failed with it, so we did not keep it.
