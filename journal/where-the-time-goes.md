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

## After the redesigns (1d4a067a), beside release 0.4, on 32 quiet cores

**With default settings the whole shape now starts, in 23 to 29 s. But its first two restarts did not end, though later ones did, and the loss of a rack still stalls requests for seconds.** No run that finished had a wrong answer.

Both were release builds without LTO or a profile, run in turn by the same `bench/shape`, with sparse disks of 32 GiB in memory. Commas part the runs, in their order.
The host was noisiest at first: the cores waited for it for 18, 12 and 2 s in 0.4's turns, and for 11, 3 and 2 s in the others. Latencies are the median generator's.

### The whole shape

This is `steady lags rack --seconds 6`, at 10,000 requests a second. 1d4a067a had its defaults, and **0.4 had `--lanes 1`.** 0.4's first run was stopped after 160 s, before its load had reported.
With its own default, 0.4 was tried once and did not serve: after 68 s the script failed with `EAGAIN`, while 51 GiB were free. A limit on threads is our guess.

| | 0.4, one lane | 1d4a067a | target | the limit |
| --- | --- | --- | --- | --- |
| the fleet serves, s | 76, 40, 41 | 25.8, 26.4, 24.9; later 28.7, 22.9 | 20 | 3.5 to launch. The work now done would fill 32 cores for 20 to 22 |
| gateways have read a block, s, in the worst of the three | 50.4 / 51.0 / 51.5 | 26.3 / 26.4 / 26.4 | | |
| the start's processor seconds: nodes; gateways | 1,021, 708, 827; 219, 119, 147 | 386, 397, 359; **258, 268, 249** | | |
| 60,000 volumes are open, s | 57, 34, 39 | 13.8, 15.8, 13.6 | 6 | not counted |
| p99 of the first 3 s | -, 2.7, 3.0 | 2.7, 2.5, 2.4 | 2.5 | not measured |
| steady: p50 | -, 1.2, 1.1 | 1.2, 1.1, 1.2 | | |
| steady: p99 | -, 2.3, 2.1 | 2.9, 2.3, **8.1** | 2.5 | not measured |
| steady: the ordering thread, in cores | -, 0.65, 0.63 | 0.71, 0.66, 0.75 | 0.15 | |
| steady: a monitor's busiest other thread | -, 0.15, 0.15 | 0.16, 0.20, 0.14 | 0.5 | |
| 25 disks stall each second: p99 | -, 31, 31 | 3.0, 2.4, **25** | | as steady |
| the same: lags; nodes sidelined | -, 40, 54; -, 8, 8 | 2, 3, 11; none | | |
| a rack is killed: p50 | -, 218, 209 | 113, 16, 78 | | as steady |
| the same: p99 | -, 5,371, 4,084 | 2,949, 2,150, 2,763 | | |
| the same: the longest | -, 9,328, 6,454 | 4,908, 3,298, **10,126** | | |
| it comes back: p99 | -, 2,641, 1,351 | 1,199, 73, 542 | | |
| groups unclean 5 s later | -, 11,749, 11,775 | 10,347, 7,857, 9,507 | | |

These are of 1d4a067a alone, and **each is one run.**

| | result | target |
| --- | --- | --- |
| `cold`: all volumes are opened at once | 11.3 / 13.3 / 14.2 s, and none refused | 6 s |
| `cold`: a power cut, with every guest waiting | **Stopped after about 120 s,** before `ballast up` had announced the fleet. How many guests were served is not known, since the script prints that afterwards | 60 s |
| `start --monitor-mbit 300` | 27.6 s, with one leader, and none closed or down | 25 s; the limit is about 11 |
| `again`, on those links | **Stopped after about 80 s, not serving** | 35 s |
| `steady leader`: steady | p99 2.1 | 2.5 |
| the leader is killed | p99 23, and 69 at the longest. Nobody was down or sidelined | not felt |
| it comes back | p99 2.3. 131 groups were unclean at the end, which was not traced | |

### A thirtieth of the fleet at its full load

This is `steady --share 0.032 --rate 64000 --size 8M --disk-size 32G`, with each release's default lanes.

| | 0.4 | 1d4a067a | with `--crew 4` | target |
| --- | --- | --- | --- | --- |
| p50 | 5.3, 1.9, 1.5 | 1.5, 1.3, 1.3 | 1.5, 1.3, 1.3 | 0.5 |
| p99 | 65, 22, 6.7 | 14, 4.9, 4.3 | 9.1, 4.2, 3.5 | 2 |
| p99 of the first 3 s | 113, 54, 25 | 29, 3.7, 4.1 | 15, 6.0, 8.2 | |
| the longest after those | 304, 148, 47 | 94, 38, 33 | 70, 17, 22 | |
| processor µs for a request | 425, 380, 382 | 350, 357, 362 | 287, 294, 295 | 160, or 0.6 of 0.4's |

The limit for a request is 59 to 102 µs, from earlier work. By the medians a request costs 0.93 of 0.4's, and 0.77 with crews, which is still three to five times the limit.
The tail fell from run to run with the host's noise, so the ranges of p99 overlap. The costs do not.

### Computing and waiting

These are cores, of 32, in the third run. Sending is on loopback, and is counted with whoever sends. No phase waited 0.3 cores for disks.

| | idle | nodes | gateways | the load | threads waiting for a core | the ordering thread | datagrams for a request |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the thirtieth, 0.4 | 3.4 | 15.1 | 9.3 | 3.4 | 40 | 0.16 | 4.8 |
| the thirtieth, 1d4a067a | 4.5 | 15.9 | 7.2 | 3.6 | 27 | 0.14 | 4.8 |
| the same with crews | 7.3 | 11.1 | 7.7 | 4.7 | 6 | 0.08 | 4.7 |
| the whole of 1d4a067a, with no load | 28.1 | 1.7 | 0.9 | 0 | 1 | 0.50 | |
| steady | 11.1 | 13.0 | 5.2 | 1.2 | 39 | 0.75 | 6.9 |
| a rack is killed | 1.0 | 17.8 | 10.2 | 0.8 | 1,510 | 0.96 | 15.7 |
| the same in 0.4 | 0.3 | 18.0 | 11.0 | 0.7 | 2,138 | 0.93 | 25.5 |

### Why the last were last

- **The first start is bound by the processors.** It shows no tail, but gateways are read only once `ballast up` has announced, which hides one. Gateways take about twice the time of 0.4's with one lane,
  and 3.5 times the 72 s of [narrow-link](narrow-link.md), where `--lanes 1` started in 15 s.
- **The restarts were not traced, and come first.** With `--lanes 1`, and before it was merged with the other redesigns, `again` took 23 to 26 s. So suspect the default lanes or that merge.
  The machine was busy, and not waiting: the turn that held both restarts used 26 cores on average. The next trial is `start again` with and without `--lanes 1`, keeping `--logs`.
- **A rack's loss fills the machine and the leader's thread at once.** Datagrams more than double, and over a thousand threads wait. One machine cannot say which of the two a real fleet would meet.
- **In the thirtieth, threads wait while cores are idle.** Crews cut that queue to about a quarter, and the nodes' time by 30%. Filling one lane first is the likely cause of the quarter that gateways saved.
- The third run's p99 of 8.1 ms, and its 25 among stalls, came with two to three times as many waiting threads as the others had. The host was quiet then, and the cause is not known.

### The restart again (1525296d)

This is `again --monitor-mbit 300`, once in each setting, and in this order. That commit differs from 1d4a067a only in small mends. Every start had one leader, and no link closed or node down.

| setting | the start, s | the restart, s | gateways' processor seconds in the start | cores' wait for the host, s |
| --- | --- | --- | --- | --- |
| the defaults | 45.0 | 37.4 | 460 | 132 |
| `--lanes 1` | 33.1 | 35.0 | 341 | 78 |
| `--lanes 1 --disk-size 2G` | 19.8 | 24.1 | 181 | 29 |

So the restart does end with the defaults, and the run that did not is still unexplained. The host was noisy and grew calmer from row to row, so these rows cannot be ranked.
Even with one lane gateways took 181 s or more, against 72 before the merge, so the default lanes are not the whole cause.
