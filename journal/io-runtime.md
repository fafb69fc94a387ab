# The I/O runtime: epoll for sockets, io_uring for disks

The protocol crates are state machines, so the runtime needs no futures: a loop, a timer and a way to
write. We took `mio` and `io-uring` directly instead of `compio`. That was a judgement, and `compio` was
not measured. "Quiet" below is a 32-core AMD EPYC virtual machine doing nothing else. "Busy" is a
32-core Xeon one shared with compilers. Each figure is from one run unless a range is given.

## Sockets

We expected io_uring to win, with multishot receives, deferred task work and one system call a turn.
`examples/sockets.rs` in `b7569f8` bounces messages round a mesh of threads. CPU for each message, quiet:

| | epoll | io_uring |
| --- | --- | --- |
| 2 threads, 4 KiB, each asleep when its message comes | 42.7 µs | 45.0 µs |
| 9 threads, 100 bytes | 9.4 µs | 9.4 µs |
| 9 threads, 4 KiB | 11.5 µs | 11.1 µs |

The system call is not the cost. TCP is, and waking a thread is three times more. Since epoll would be
needed anyway where io_uring is forbidden, it is all there is. The table set the rest of the design: a
message costs the same whatever it holds, so send one write to each peer in a turn; and a wake-up costs
four messages, so never hand a request to another thread by default.

## Disks: who can be blocked

A node whose disk hangs must keep talking, and we assumed that io_uring's submission never waits. We
stalled a FUSE disk for 2 s under 1,000 or more operations a second and timed the longest submission (busy):

| on the stalled disk | started on our thread | started on a kernel worker |
| --- | --- | --- |
| a FUSE file | not tried: FUSE cannot decline to wait | 0.6 ms |
| a loop device | 0.7 ms | not needed |
| a file on ext4 on that device | **1.5 to 1.8 s** | 0.8 to 1.3 ms |

The kernel's stack showed two causes: a read updating the access time through ext4's journal, and a
write waiting for a tag once the device's queue was full. `1aa9d0c` therefore sent every file's
operations to workers. At depth 1 that cost 2 to 7 µs, so it looked free. It was not: at depth each
operation wakes its own worker and rings the device by itself. Nodes' CPU for each read at peak:

| | quiet | busy |
| --- | --- | --- |
| always on a worker | 142 µs | 78 µs |
| on our thread up to 64 in flight | 68 µs | 31 µs |

Now the file is opened without access times, and operations start on our thread only while fewer than 64
are in flight and none is 10 ms old. In the same stall the longest submission was 5 to 7 ms, on a
machine with a load of 50. What remains is a disk that hangs while other programs keep its queue full. That rule
turned out to hold a busy disk to a third of its speed: see [real-disk.md](real-disk.md).

On tmpfs io_uring always uses a worker. A plain call took 1.3 µs to read a block and 2.7 µs to write
two (busy), a tenth of a wake-up, and memory cannot hang. So those run on the spot.

A durable 8 KiB write took 132 µs into space that was only reserved, and 87 µs into space that had been
written (busy). Formatting therefore writes the journal's zeroes.

## Links after a cut

Left to TCP, a link that was cut for 40 s comes back after its next retransmission, by then half a
minute away. We close a link whose bytes go unacknowledged for 1.7 s, just after TCP's third try, and
start each connect afresh every 0.5 s. With a firewall dropping everything, on input or on output:

| length of the cut | 0.3 s | 0.7 s | 1.5 s | 1.9 s | 3.1 s | 7 s |
| --- | --- | --- | --- | --- | --- | --- |
| a new message arrives after, the worse of the two | 0.33 s | 0.76 s | 0.43 s | 0.03 s | 0.39 s | 0.42 s |

The price is that a path with a round trip over 0.5 s never connects.

## TLS provider

Sealing and opening 4 KiB, by `examples/ciphers.rs` in `b7569f8`:

| | Xeon, busy | EPYC, quiet |
| --- | --- | --- |
| aws-lc, AES-128-GCM | 1.00 µs | 2.35 µs |
| aws-lc, AES-256-GCM | 1.15 µs | 2.29 µs |
| aws-lc, ChaCha20 | 5.05 µs | 3.78 µs |
| ring, AES-128-GCM | 0.99 µs | 1.14 µs |
| aws-lc through rustls's buffers | 1.35 µs | 3.06 µs |

On the EPYC ring would save 3.6 µs of a write's 114. We began the switch and backed out: rustls has
deprecated that provider, and ring cannot seal out of place, which costs a copy. aws-lc also spent 30 ms
of CPU at each start on timing jitter, 45 s over 1,500 nodes; `.cargo/config.toml` turns that off, which
leaves 2 ms.

## What made no difference

Peak operations a second for each core, quiet:

| | writes | reads | 70% reads |
| --- | --- | --- | --- |
| as it is: glibc's allocator, the machine's BBR | 8,700 | 32,300 | 16,700 |
| mimalloc | 7,600 | 28,600 | 15,200 |
| jemalloc | 8,500 | 30,700 | 16,400 |
| glibc with huge pages and no trimming | 8,900 | 31,100 | 16,700 |
| Reno in place of BBR | 8,700 | 32,300 | 16,200 |

Linked in, mimalloc also took an idle node from 13 to 30 MiB, of the 48 that one may have among 1,500.
