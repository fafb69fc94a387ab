# Crews: several nodes on one thread

**The problem.** At the target's load a node has 1,333 requests a second, so its thread sleeps and wakes for nearly every message. In a profile of 286 µs for a request, waking and
sleeping took 61, and the slowest 1% of writes spent 1,430 µs of 2,198 waiting for threads. A prototype with three nodes on a thread took 0.74 of the nodes' time. One socket for the crew
took 1.04 of that, shared packets 0.98, and spinning 1.42, so none of those was built.

## What was built

- **One path.** A node on its own is a crew of one, and the old loop has gone. Datagrams and disks wake the crew's epoll directly. Links and wakers stay in each reactor's own epoll, which is
  nested in it, since a second system call for each wake-up is thought to have undone an [earlier trial](lane-threads.md).
- **Each node counts its own turns.** The monitors excuse the delays of a node that is half busy, so a shared thread would have excused a slow disk. To read the thread's clock in every turn takes a
  system call. It is read every 5 ms, as before, and shared out by the wall time of each node's turns.
- **Nothing blocks the thread on purpose.** Each store is opened, recovered and closed on another. After a millisecond in others' turns, the sockets are read again before a node's timers run.
- **A crash is blamed by the panic hook,** which leaves a note in shared memory. A word that always says whose turn it is would also catch a segmentation fault, but would blame an innocent
  node for every `kill -9`. The next start runs the blamed node as a child process. Catching the panic was ruled out, as it leaves shared memory in doubt.
- **`up --crew N` makes hosts of N nodes,** unless `--nodes-per-host` gives more. Nodes that are added later have a process each until the next `up`.
- **The simulator's** `form_crew` has nodes wait for each other's turns, and start, pause and die together.

## Crews under systemd

A disk must come and go alone, and an installation of 0.4 must keep working in both directions. A node's unit does more than start it: as root it checks the drive and hands it over,
it retries when a drive comes late, and it names the one directory in which the node may save its credential.

| option | outcome |
| --- | --- |
| One unit for a crew, which follows a list of nodes | Designed first, and dropped. Its root step would read every disk, so one that hung would keep the others from starting, and one that came late would never be handed over. `systemctl stop ballast-node@NAME` would do nothing, and 0.4 could not run such nodes. |
| The first node's process runs the others | Not built. To stop that node would disturb the rest. |
| **Each node keeps its unit, whose process stands in for it** | Built (`stand_in.rs`, `lodge.rs`). It costs an idle process for each node. Every command of 0.4's documents works, and 0.4 ignores the crew's file. |

- **A crew only saves time.** A stand-in runs its node itself if no crew comes in five seconds, if the node has failed an assertion, or if the crew has ended three times in ten minutes.
  The last covers crashes that leave no note, such as the kernel's killing for want of memory: all go apart, and the culprit then crashes alone.
- **The crew writes through the stand-in's `/proc/PID/root`,** so its own unit needs no more rights, and a node keeps its renewed credential when it changes crews.
- **The crew is an instance of the same unit,** so `systemctl restart 'ballast-node@*'` replaces its program too. Its socket's name has the release, so no stand-in talks to another release's crew.
- **Without systemd `join` forms none unless asked,** since nothing would start the crew.

`scripts/check-package` passed under a real systemd: from 0.4 to this release and back and forth again, then two files joined as a crew, one restarted alone, and all renewed their credentials. No real drive was used.

## A busy crew gets more threads

On one thread, four nodes at the target's load work for 0.75 to 0.95 of the time on these machines, and each has a quarter of a core at its peak. That will not do for a default.
So a node goes on to another thread of the process between two turns (`shift.rs`), by a rule like the lanes' (`balance.rs`). Nobody else is told, since its sockets and its disk go with it.
The threads share one pool of pages, and never end, since io_uring would cancel what they had started. `BALLAST_RESTLESS_CREWS` keeps nodes moving for tests. With it, 914 moves over io_uring gave no wrong answer.

Each pair of rows is one build, without LTO, which took three turns with and without further threads on 32 cores. **The hosts were noisy:** the last column has the cores that they withheld from the first load.
That load is the thirtieth of the next section, for 4 s. The others are `bench/requests --up='--lanes 4 --crew 3' --seconds 2`, on eight cores. Every answer was right.

| | thirtieth: p50, ms | p99 | µs for a request | small writes at the peak: thousands a second | µs for each | writes of 1 MiB a second | withheld |
| --- | --- | --- | --- | --- | --- | --- | --- |
| one thread | 64, 7.2, 7.1 | 4,734, 74, 53 | 245, 259, 257 | 60, 66, 60 | 66, 60, 60 | 635, 666, 579 | 8.9, 3.8, 4.5 |
| another at 70% of 100 ms | 13, 6.5, 4.6 | 149, 73, 66 | 270, 298, 306 | 77, 73, 84 | 80, 85, 76 | 992, 1,076, 1,141 | 6.2, 3.0, 2.6 |
| one thread | 15, 3.8, 2.3 | 68, 33, 20 | 294, 289, 286 | 83, 81, 80 | 49, 50, 49 | 691, 667, 662 | 0.6, 0.4, 0.9 |
| **another at 85% of 250 ms** | 5.0, 3.9, 16 | 39, 32, 145 | 304, 305, 271 | 85, 91, 77 | 74, 71, 81 | 1,030, 1,205, 1,000 | 2.8, 0, 7.0 |

- **Large writes run 1.5 to 1.8 times as fast.** Small ones at the peak gain little or nothing for sure, and cost half as much again.
- **The tail at the target's load did not measurably fall.** We had expected it to. The noise is larger than any difference.
- **Our first thresholds were too eager.** They cost 1.16 of one thread's time for a request, and some crews ended on three threads. We suspect the burst after each stall of the host. The present ones cost about 1.05.
- At the peak of small writes the map took 2 to 25 steps with further threads, and 0 to 2 without. Thirteen busy threads on eight cores probably make false lags, but that was not traced.
- **All these latencies are worse than those of the next section,** even with nothing withheld. So were those of c7e59a7a, which has little more than `join`'s crews: a p50 of 3.9 to 4.9 ms and a p99 of 28 to 38, with little withheld.
  The one host that we profiled had no AVX-512. No earlier commit was run beside them, so a regression is not ruled out.

A node that is restarted in a running crew leaks no thread or descriptor. But each of glibc's arenas keeps up to 32 MiB, so 72 restarts took a crew from 40 MB to about 185. With one arena it stayed at 53.

## One map for a crew was not built

In a start and a restart of a fifth of the fleet, on a crowded machine, the map's feed took 18% of the crews' threads, and nearly all of that was unpacking whole maps. With the opening of stores counted, sharing among four
would save about 9% of the nodes' time there. Under load the feed does not show in a profile. Over narrow links it would also save up to 370 MB of a start's 820 (computed).

- **One map needs one thread.** A step changes the map in place, and each node must act on it before its next message. Nodes on several threads would need a copy for each step, of about 7 MB in the whole shape.
- **One subscription would hide each node's last signature from the monitors,** and that is what stops monitors which have gone back in time.
- **What is worth trying** is to lend only the whole map. Each node subscribes as now, and takes a neighbour's once the same leader has answered it. The leader's queue already skips whoever has caught up, but it would have to stop serving neighbours in a row.

## In the seeds

In seeds from 31,250,000,000 the nodes of a rack are one process, and volumes change lanes among all the usual faults, snapshots and floods (`sim/src/seed/threads.rs`). The test has 240 of them, and 1,200 more passed.
The first failures were all the simulator's. Its two lanes had a clock each, so a volume's limit could wait for a thousand seconds after a move. They gave clients the same ids, datagrams for a second lane went to the first, and a removed node's exit killed its crew.

## Figures of a crew on one thread

`bench/shape steady --share 0.032 --rate 64000 --size 8M --disk-size 32G --seconds 5` on 32 quiet cores: 48 nodes with disks in memory, and 32 gateways. No build had link-time optimisation.
The rows took three turns, and each run is shown. Latencies are the worst generator's, and every answer was right. A star marks a run from which the host withheld over a core.

| | p50, ms | p99, ms | µs for a request | cores of nodes; gateways | threads waiting for a core |
| --- | --- | --- | --- | --- | --- |
| 524804dc, four lanes | 8.2, 2.9, 2.3 | 139, 28, 34 | 408, 380, 376 | 14.1; 9.9 | 54 |
| 524804dc, `--lanes 1` | 1.7, 1.5, 1.5 | 12, 5.4, 7.7 | 356, 356, 352 | 15.5; 7.3 | 29 |
| 9e875e96 | 1.3, 1.4, 1.3 | 4.2, 5.1, 4.1 | 356, 354, 354 | 15.4; 7.2 | 27 |
| crews of two | 1.4, 1.4, 1.4 | 6.8, 6.5, 6.6 | 329, 329, 328 | 13.4; 7.6 | 16 |
| crews of four | 1.3, 1.4, 1.4 | 6.3, 8.1, 6.4 | 292, 290, 291 | 10.9; 7.7 | 7 |
| crews of two, profile-guided | 0.89, 1.3*, 0.93 | 5.1, 7.4*, 5.7 | 302, 300, 301 | 12.4; 6.9 | 12 |
| crews of four, profile-guided | 0.83, 1.2*, 1.0 | 2.4, 13*, 5.5 | 267, 270, 269 | 10.1; 7.0 | 6 |

The last two columns are medians. 9e875e96 also has changes to checkpoints and ticks, so only the rows from it down differ in one thing each.

- **Crews of four take 0.82 of the time, and 0.71 of the nodes', but raise p99 by about half.** Crews of two save less, and their tail is no better. So four is the size to use.
- **We expected the tail to fall** with the number of threads that wait for a core. That went from 27 to 7, and the tail rose. We suspect that a node now waits behind its neighbours' long turns, but have not traced it.
- **The target of 0.5 and 2 ms is missed.** All three changes together cost 0.71 of 524804dc, where 0.6 was wanted. The gateways still take 108 µs for a request, and the generators a seventh of the machine.
- **What a crew's crash costs was not timed** on real processes. With the prototype the longest wait was 33 ms, against 7 for one node. In the simulator no request waits for a second.
