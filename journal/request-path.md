# The path of a small request

The aim was half of `7c67ab9b`'s processor time for each request. A skeleton in C, with the same processes, sockets, cipher, hashes and durable
writes, had needed under half, so the rest was our own code: about 100,000 instructions and 20 allocations for a write.
**The aim was missed.** This page says what each change gained, and where the time still goes.

## How it is counted

No single change shows in a timing, so `bench/instructions` counts instead. It runs nine nodes and a gateway in the simulator, with the real transport,
at the target's 1,333 requests a second for each node. Callgrind counts only while a node's or the gateway's code runs. The clock is simulated, so
timers take their true share, which they do not when real daemons run under valgrind. `crates/sim/tests/costs.rs` holds the count of allocations.

The counts leave out the cipher, the checksums, and the daemons' sockets and disk queues. They are of a build without link-time optimisation, which
runs about half as many again as the package does. `bench/requests` gives the times, on real processes.
