# Where the time goes

This page has one table for each run of the main job at full size, the bad ones too. The main job is 4 KiB requests, 70% of them writes and skewed,
on 60,000 open volumes, through 1,000 gateways and on 1,500 nodes. Times are in milliseconds unless marked. `a / b / c` gives half of the machines, 90% of them, and the last.

## Release 0.4 (524804dc), on 128 machines

The question was how much of the target's load the whole shape carries, and how far that is from the network's own limit. One machine cannot say, since 2,500 processes fill its cores at 10,000 requests a second.

**With its default settings the fleet did not start.** Once helped, it carried 500,000 requests a second, a quarter of the target. None of 24 million answers was wrong. It hid almost nothing of the slow machines.

Each figure is from one run of 10 s, after a warm-up of 8 s. There were 125 virtual machines of 6 cores, each with 12 nodes, 8 gateways of one lane, and 480 volumes of 8 MiB. Three monitors had machines of 4 cores.
250 machines could not be had. Disks were in memory, and the MTU was 9,000. The network was a tunnel that ran on each machine's own cores.
The hosts were shared: the median machine lost 0.3 cores to its host, one in ten lost over 1.3, and the worst lost 3.4. So this fleet had real gray failures.

### The limit

It was measured with a program that sends the six datagrams of a write and the two of a read, and does nothing else. `network-floor` is that program now. It waits for every machine, however slow. These are its p50 and p99 on the median machine.

| requests a second from each machine | 200 | 800 | 2,000 | 4,000 | 8,000 | 16,000 |
| --- | --- | --- | --- | --- | --- | --- |
| 6 machines of 1 core | 3.8; 9 | | 34; 88 | it falls behind | | |
| 8 of 2 cores | 4.0; 13 | | 5.9; 24 | 14; 66 | 46; 191 | it falls behind |
| 6 of 4 cores | 3.8; 7 | | 4.0; 8 | 5.2; 20 | 7.6; 37 | 27; 394 |
| **the 125** | | **3.1; 20** | **4.0; 77** | **7.8; 175** | **55; 1,092** | |

So a p99 of 2 ms cannot be shown on this network, and a result there is a ratio to this floor. One machine is good for about 4,000 requests a second, and two million would take about 500 (computed).

For the start, the limit is computed. Each of 2,500 processes needs a map of 1.0 MB, which takes 67 s over one link of 300 Mbit/s. The real link's speed was not measured.

### The start

| phase | half | 90% | the last |
| --- | --- | --- | --- |
| a machine's 20 daemons have joined and been launched | 10 s | 13 s | 20 s |
| the groups are clean | at 126 s, and then fewer again | never | never |
| a machine's 480 volumes are made, once the fleet was calm, with the machines in turn | 0.14 s | 0.35 s | 0.6 s |

After four minutes, with no load and no injected fault, 486 nodes were down, 51,316 of 65,536 groups were stalled, and Raft was in term 21.
The storage machines were 8% busy, and the monitors' main threads 20 to 43%. **Everyone was waiting for the leader's link.**

The leader sends each process a whole map, and then every change. Its queues overflow, so it closes links, 5,700 in all. It takes a closed link for a death, which changes 130 groups and makes more to send.
Each election begins that again, and one monitor whose machine had lost half of its cores was elected eight times.

The fleet was clean 40 s after the gateways and that monitor had been killed, and isolation turned off. The gateways were then started over 25 s. Everything below has two monitors.

### Requests

| offered a second | isolation | p50 | p99 | longest | p50 and p99 against the floor's | the leader's thread | leaves in 10 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 100,000 | on | 4.5 / 6.3 / 19 | 51 / 97 / 330 | 877 | 1.5x; 2.5x | 69% | 6 |
| 250,000 | on | 5.9 / 8.9 / 24 | 117 / 496 / 2,101 | 2,588 | 1.5x; 1.5x | 74% | 5 |
| 100,000 | off | 4.3 / 8.3 / 16 | 75 / 114 / 569 | 1,071 | 1.4x; 3.7x | 48% | |
| 250,000 | off | 7.7 / 15 / 62 | 146 / 270 / 645 | 1,418 | 1.9x; 1.9x | 58% | |
| 500,000 | off | 18 / 30 / 78 | 569 / 2,406 / 4,546 | 5,079 | 2.3x; 3.2x | 59% | |
| 1,000,000, of which 820,000 were served | off | 102 / 215 / 1,858 | 11,381 / 13,178 / 15,163 | 16,054 | 1.9x; 10x | 77% | |

The floor and the scenes ran minutes apart, and the hosts' noise moves: three calm windows at 100,000 had a p99 of 51, 30 and 23. The lead changed three times in eight scenes.
Seven nodes were sidelined, all on two starved machines.

| at 100,000, with isolation on | p99, before and during | longest wait | |
| --- | --- | --- | --- |
| one disk turns 50 ms slow | 30, 38 | 219 | It was not sidelined in 10 s. Four machines could not open their volumes, for want of a quorum |
| a host's 12 nodes fall silent | 23, 38 | **2,451 on the median machine** | No leave was granted in time, so nearly every machine waited for the verdict of death |

### Computing, sending and waiting

These are cores, of six, on the median machine and on the one at 90%. They were read from the kernel's counts for each thread. Sending is all that ran outside Ballast and its load, which was nearly all the tunnel. No time was spent on disks.

| a second | computing: nodes | gateways | the load | sending | taken by the host | threads waiting for a core | µs for a request: nodes, gateways | datagrams for a request |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 100,000 | 0.46 / 0.57 | 0.21 / 0.27 | 0.09 / 0.11 | 0.80 / 0.89 | 0.34 / 1.45 | 0.2 / 0.9 | 593, 273 | 6.4 |
| 250,000 | 0.79 / 0.90 | 0.38 / 0.45 | 0.18 / 0.20 | 1.26 / 1.44 | 0.41 / 1.18 | 1.3 / 3.0 | 403, 195 | 6.1 |
| 500,000 | 1.06 / 1.23 | 0.54 / 0.63 | 0.30 / 0.31 | 1.53 / 1.68 | 0.34 / 1.45 | 3.9 / 6.8 | 273, 137 | 5.4 |
| 1,000,000 offered | 1.33 / 1.56 | 0.75 / 0.82 | 0.46 / 0.47 | 1.54 / 1.77 | 0.27 / 1.19 | 7.2 / 10.9 | 205, 113 | 5.5 |

The threads that wait are the sum of the nodes' and the gateways' figures. The first two rows have isolation on.

**Threads wait for a core while cores are idle.** At 500,000 a machine is 57% busy, yet 3.9 threads are ready and not running. Its 20 processes wake 21,600 times a second, and a fifth to a quarter of their samples are in the switch itself.

### Why the last were last

Mostly they were slower machines. At 100,000 with isolation off, the four with the worst p99 had each lost over two cores to their hosts. Every other machine waits for them, since each volume uses them.
That is the case that leaves are for, and the leader granted about one in two seconds.

That is not the whole cause. With isolation on, only one of the four worst at 100,000 had lost over half a core, and only one at 250,000. Those machines were waiting for others, and for whom was not traced.

A small fleet errs the other way. On six quiet machines with 36 nodes there were 23 leaves in 8 s, and groups were on two copies for 8.6% of that time.

### What follows

| the machines | so |
| --- | --- |
| waited for the leader's link, in the start | Send the map only as fast as the link takes it, make it smaller, and blame nobody who waits for it. |
| had a long tail from a few starved hosts | Make a node's absence one cheap fact, and judge lateness where it is felt. |
| were busy with waking threads | Run several disks on one thread, and fill one lane before the next. |
