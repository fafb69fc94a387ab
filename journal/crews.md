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
- **The simulator's** `form_crew` has nodes wait for each other's turns, and start, pause and die together. Only `protocol/crews.rs` uses it, and the random seeds do not.

## What is not built

1. **One map and one feed for a crew.** Each node still subscribes, and applies every step.
2. **A disk that comes and goes.** A node that ends frees its disk and its cluster port, but its metrics port and three helper threads last as long as the process. Nothing adds a node to a running crew,
   or restarts one that runs apart.
3. **`join` and systemd's units.** They need the above, and a place for each node's renewed credential: `BALLAST_RENEWED_CREDENTIAL` names one file, so a crew refuses to start with it.
   `join` must give a disk that is a file its own process, since a file system can block the thread that submits.

## Figures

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
