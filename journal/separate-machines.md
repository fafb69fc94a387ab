# The redesigned fleet on separate machines

These questions were written before any machine was started. One machine cannot answer them, since 2,500 processes fill its cores at 10,000 requests a second.

1. Does the whole shape now start by itself on about 125 machines, and again after all of them have lost power? Release 0.4 never did.
2. At 250,000 and 500,000 requests a second, how far is it from the network's floor, and where does the time go?
3. What do a slow disk, a starved machine, a silent host and the loss of the leader cost the other machines' tenants?

A run on seven small machines comes first, only to try the scripts.

Times are in milliseconds unless marked. `a / b / c` gives half of the machines, 90% of them, and the last. Each figure is of one run, by `bench/fleet`.

## The first run (07b595b2)

**The fleet now starts by itself, in 28 s. But it collapsed at 250,000 requests a second, did not recover, and did not serve within 75 s of a power cut.** None of 3.4 million answers was wrong.

There were 125 virtual machines of 6 cores, each with 12 nodes in crews of four, 8 gateways and 480 volumes of 8 MiB. Three monitors had machines of 4 cores. Disks were in memory, and the MTU was 9,000.
The build had neither LTO nor a profile. It had the monitors' fronts and absences, and the old detector. The network is a tunnel that runs on each machine's own cores, and costs by the packet.
The median machine lost 0.3 cores to its host, and one in ten over 1.25. **One lost 4 of its 6 throughout,** and even the floor's median request took 0.4 to 1.6 s from there.

| the start | half | 90% | the last | the limit |
| --- | --- | --- | --- | --- |
| the first try | never | never | never | |
| the second: daemons are launched, s | 0.6 | 6.2 | 9.4 | |
| every guest has read, s | 26.3 | 27.2 | 27.9 | about 11, computed for links of 300 Mbit/s |
| after a power cut, with every guest waiting | not in 75 s | | | |

In the first try the last joins of 33 machines got no answer, so the cluster was never founded. In the second, 659 opens were refused and tried again. After the power cut 37,300 were.

| offered a second | p50 | p99 | longest | the floor's p50; p99 | against it | leaves in the scene |
| --- | --- | --- | --- | --- | --- | --- |
| 100,000 | 5.9 / 8.0 / 579 | 89 / 223 / 7,444 | 2,249 / 7,549 / 9,253 | 4.3; 54 | 1.4x; 1.65x | 20 |
| 250,000 | 21 / 32 / 33,765 | 7,542 / 28,065 / 69,435 | 70,000, when the load gave up | 6.0; 578 | 3.5x; 13x | 11 |

14,239 requests of the second scene had no answer a minute after its end. The four later scenes therefore began late or not at all, and show nothing but a fleet that stayed collapsed.

| cores, of six, on the median machine | computing: nodes | gateways | the load | the kernel, which is mostly sending | idle | threads waiting for a core | datagrams for a request |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 100,000 | 0.61 | 0.29 | 0.10 | 1.41 | 3.7 | 0.2 | 7.2 |
| 250,000 | 1.03 | 0.53 | 0.20 | 2.23 | 2.4 | 1.75 | 8.0 |
| the leader's machine, of four, in both | | | | 1.9 to 2.0 | **0.3 to 0.4** | 1.8 to 2.1 | |

So the storage machines mostly waited. No time was spent on disks.

### Why

1. **The leader's machine was full of packets, though its ordering thread took only 0.35 of a core.** Heartbeats, renewals and polls come to 13,000 messages a second (computed). The fleet sent 34,000 to 45,000 control messages, and 22,000 to 27,000 about maps.
   We had taken the ordering thread for the limit, since on one machine a packet is cheap.
2. **One starved machine was never kept out.** Its nodes went down and up again and again, and groups waited for them for 4 to 70 s. About two leaves were granted in a second.
3. **The cures fed the trouble.** With its own link late, the leader found 268 healthy nodes down within 10 s, and changed 1,300 stalled groups in the same time. Each change is a step of the map for 2,500 processes.
4. **Reads became dearer just then.** Messages that confirm a read or probe a member rose from 26,000 a second to 577,000. That fits gateways' leases lapsing, which take 3 s, but it was not traced.
5. **After the power cut nodes booted at about four a second.** Their stores were open after 6 s. Each welcome names all 60,000 open volumes, and the leader found those afresh in each epoch.
6. **Every daemon reported its credential as it started,** over a new connection and with a proposal. Those reports share a queue with joins, and crowded them out. We first guessed that a repeated join had used its token up, but a repeat is recognised.
   A large fleet now spreads them over minutes.

## Seven small machines

Four machines of 4 cores had 48 nodes, at 8,000 requests a second (b4d99c49, before the fronts and absences). The floor's p99 was 11 to 30.
With no fault, p99 was 1.7 times that. With one disk 50 ms slow, a whole starved machine was sidelined, and groups were on two copies for 73% of the time. The loss of the leader was not felt.

## The second run

The question, written beforehand: have fewer packets for the leader, a budget for its verdicts, short welcomes and the detector of stops ended the collapse, and does the fleet now come back from a power cut?

**The starts now meet their targets: 26 s, and 60 s after a power cut. But under load the fleet collapsed again, and in another way.** None of 1.6 million answers was wrong, and 456 requests had none.

The build was 6ff68f96. The machines were as before, but the monitors had 8 cores, since four had been full. The hosts were as noisy, and for a time one monitor's took 3 of its cores.

| the start | half | 90% | the last | opens refused and tried again | target |
| --- | --- | --- | --- | --- | --- |
| daemons have joined and been launched, s | 8.2 | 10.0 | 11.3 | | |
| every guest has read, s | 25.9 | 26.1 | 26.3 | 12 | 60 |
| the same after a power cut of the collapsed fleet, with every guest waiting | 56.3 | 59.2 | 59.6 | 69,526 | 90, and none refused |

After the power cut the first election took 8 s. Three leaders in a row then handed over at once, since "most nodes cannot reach this monitor", which took 4 s more. All nodes served 24 s after that.
The nodes were only asking to open their disks. [Their slower asking](waiting-for-a-start.md) may be what lets a new leader hear fewer of them than its followers have.

The start's guests then left, and the loads opened all 60,000 volumes again. **On 64 machines that was refused, with "no monitor with a quorum answered".** So only 61 machines had a load, and the floors of the later scenes are void, since half of their peers were not in step.

| 49,000 a second, from 61 machines | p50 | p99 | longest | groups on two copies | leaves | nodes found down |
| --- | --- | --- | --- | --- | --- | --- |
| no fault | 4.8 / 6.2 / 10 | 33 / 61 / 166 | 166 / 597 / 3,596 | 8% | 60 | 6 |
| the floor, from all 125 | 4.2 / 4.8 / 20 | 36 / 42 / 101 | 128 / 167 / 185 | | | |
| one disk is 50 ms slow | 5.1 / 6.2 / 17 | 74 / 93 / 338 | 431 / 827 / 59,507 | 30% | 157 | 85 |
| a host falls silent | 5.3 / 7.7 / 30 | 20,809 / 28,946 / 60,694 | 67,008 / 68,956 / 69,000 | 48% | 60 | 89 |

The first row's p99 is 0.92 of the floor's, which is the aim. But the floor had twice the load. The lead changed three times by itself, and the remaining three scenes had eight machines or fewer.

In the first row the median machine computed for 0.7 cores, spent 1.0 in the kernel, and had 4.4 idle. No time was spent on disks. The leader's machine used 4.2 cores of 8: 1.9 in the monitor, and the rest in the tunnel.

### Why

1. **Leaves are now granted, and they pile up.** Starved hosts are held out for 8 s, and one host in ten is starved here. In a scene with no fault the groups on two copies rose from 1,356 to 8,338 in 8 s, and later to half of all.
   A group cannot leave out two members, so it then waits for whichever is slow. Nothing limits how much of a fleet is held out, and that is also a cost in safety.
2. **Healthy nodes lost their links to the leader.** Most verdicts were "its link to the monitor has closed", on 115 different machines. No queue overflowed, and only one link was dialled afresh for a dead flow.
   If those kernels cannot bound TCP's retransmissions, a link is closed after 1.7 s without an acknowledgement (`LIMIT_IF_DOUBLING`), which a full tunnel would cause. **That is a guess,** and their kernels were not checked. A closing's cause is not logged.
3. **The leader still has too many packets.** The tunnel took as many cores as before, though more were free, so it is probably at its own limit. Detaching and attaching 60,000 volumes comes on top.
4. **One bad scene spoils the rest,** since they follow a fixed timetable. That wasted most of both runs.

### What follows

| the machines | so |
| --- | --- |
| waited for nodes that were neither in nor cheaply out | Give held hosts a budget, and prefer the worst. Simulate a tenth of the hosts starved for seconds |
| waited for the leader's packets | Have a host's nodes and gateways share one link and one heartbeat. Make the simulator charge for packets as well as bytes, since it has reproduced neither collapse |
| lost links without a word | Log why a link to a monitor closed, and let no closing alone convict a node that its peers hear |
| were measured badly | Begin each scene only once the fleet is calm and the volumes are open, and try that on 32 machines first |
