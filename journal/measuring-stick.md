# The load generator, and how answers are checked

## Why not fio

fio stops sending while it waits, so a freeze costs it one sample for each slot of its queue. `ballast bench` draws its
arrivals without regard to the server and times each from when it was due. Against eight `nbdkit` RAM disks, with the
busiest frozen for one second of four, it reported a fleet p99 of 0.9 s and a longest stall of 1,003 ms. fio stays for the
closed-loop comparison with Ceph, where the same client on both sides matters more.

## Decisions

- **Every sample is kept; there are no histograms.** The figures that matter compare each volume with itself, over windows
  whose edges (the onset, the end of a rebuild) are known only afterwards. A histogram for each of thousands of volumes in each
  window would be larger than the samples, and its 2–3% buckets matter when the limit is 1.25x. A sample is 8 bytes.
- **A read is checked without waiting.** The obvious check keeps one request in flight for each block, which makes the
  generator wait exactly when the server stalls. Instead each sector has a floor: writes that overlapped in time may land
  in any order, and an acknowledgement raises the floor to the first of them. This is weaker than linearizability (it
  misses a read that goes back between two writes still in flight), and costs a few memory accesses.
- **So there are two checkers.** `ballast verify` keeps the whole history and searches for an order for each block, at a
  few thousand requests a second. One test gives both a server with planted bugs.
- **It stays awake for the last 70 µs before an arrival,** since waking a thread takes tens of microseconds here. Its own
  lateness has a median under 1 µs. The p99 was 0.14–0.18 ms at 4,000 a second on a quiet machine, and 26 µs at 200,000,
  where it never sleeps. On a machine busy with builds it was 1.4 ms, which is why every report prints it.
  Eight threads reached 552,000 checked requests a second against `nbdkit`, closed loop.
- **A cluster's network namespace belongs to a thread,** not to a wrapper process. Whatever the test's thread starts inherits
  it, so tests run side by side at the addresses that the interface fixes, and can cut links, with no extra plumbing.

## What the scenarios got wrong at first

- They ran only on files in memory, which a node drives by plain copies, with no io_uring and no direct I/O. Some now run
  on the machine's disk, and all can run on a FUSE disk.
- The recorded load had no request over 32 KiB, apart from the first filling, though the store writes large ones by another
  path. Adding one in 150 found a starvation in the very next run.
- Disks were rolled back by a second or more, which the monitors notice from heartbeats. Rolling back by one write found
  lost data. Both are in [promise-check.md](promise-check.md).
