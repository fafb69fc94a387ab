# clients-1b: an NVMe host without multipath fails requests that wait minutes for a limit

**It is open.**

**How it showed.** Found by the developer who mended [clients-1](clients-1-a-busy-host-sent-no-keep-alive.md), on trying its reproducer with a lower limit. Linux 6.1 with `nvme_core.multipath=N` had 250 writes of 1 MiB waiting
for a limit of 1 MiB/s. After 194 s, 61 writes failed with EIO. At 5 MiB/s none did, nor did any with multipath on.

**Cause.** At each timeout of 30 s Linux reconnects, and every request that it has sent loses one of its five retries. Those at the back of the queue have none left before their turn comes.

**What was considered.** The fix of clients-1 does not help, since here the host gives up by itself. Nothing else has been built.

- Holding the host back, as [for a stall](vms-7-a-stall-used-up-the-retries.md), gains nothing: its requests can be served only while it is connected.
- Offering a shallower queue on a limited volume would keep requests in the host, where no timer runs. But the depth is agreed on connecting, and limits change at any time. It would also bound the volume's speed once its limit was lifted.
- Serving such requests beyond the limit would let any host escape its limit.

**Test.** `deep_queue.py`, in `crates/ballast/tests/known_issues`, with timeouts of 3 s. It depends on the machine's speed, so it reports what it saw and cannot fail.
