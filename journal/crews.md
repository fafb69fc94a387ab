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
