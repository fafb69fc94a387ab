# Sealing TLS records ourselves

*This was removed when blocks [stopped travelling over TLS](transport.md#what-went-with-it).*

A lane spent about a fifth of its time in `memmove`, the allocator and rustls's bookkeeping, and 1 MiB reads, which the lane
limits, ran at half of Ceph's rate. rustls reads 4 KiB at a time into a buffer of its own, and copies each record to a fresh
allocation in both directions.

- **rustls's unbuffered interface** still allocates and copies each record, so we did not measure it.
- **Kernel TLS** needs a module that not every host or container has, and so a second path anyway. Not tried.
- **A cipher of our own over exported keys** would have been the shortest, and no longer TLS.
- **TLS 1.3's record layer, with keys from rustls,** through the interface that it offers for kernel TLS. It is 140 lines, and
  rustls still does the handshake, the certificates and every key derivation.

We took the last (`1b851f8`). One thread, the same cipher library on both sides, a busy Xeon, the median of three:

| a write of | seal: rustls | ours | open: rustls | ours |
| --- | --- | --- | --- | --- |
| 100 bytes | 0.22 µs | 0.16 µs | 0.30 µs | 0.17 µs |
| 4,200 bytes | 0.76 µs | 0.59 µs | 1.28 µs | 0.61 µs |
| 256 KiB | 34.3 µs | 23.9 µs | 42.1 µs | 23.9 µs |

That is about 0.8 µs for each block on each hop: less than the profile had led us to hope, since one copy and one allocation,
into the message's own buffer, remain. End to end, on a busy machine, the gain was smaller than the noise between runs. It does
not by itself close the gap on large reads, where the kernel's copies and wake-ups are about half of a lane's time.

The cost is security code of our own. Its tests put rustls's record layer at the other end, through key updates from both
sides, and flip every bit of a record.
