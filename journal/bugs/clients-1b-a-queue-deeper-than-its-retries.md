# clients-1b: an NVMe host without multipath failed requests that waited minutes for a limit

**How it showed.** Found by the developer who mended [clients-1](clients-1-a-busy-host-sent-no-keep-alive.md), on trying its reproducer with a lower limit. Linux 6.1 with `nvme_core.multipath=N` had 250 writes of 1 MiB waiting
for a limit of 1 MiB/s. After 194 s, 61 writes failed with EIO. At 5 MiB/s none did, nor did any with multipath on.

**Cause.** At each timeout of 30 s Linux reconnects, and every request that it has sent loses one of its five retries. Those at the back of the queue have none left before their turn comes.

**Fix.** The gateway [counts the backlog, and holds the host back while the limit saves up for it](../nvme-backlog.md).

A shallower queue on a limited volume would have kept requests in the host, where no timer runs. But the depth is agreed on connecting, and limits change at any time.

**Tests.** The three in `nvme_limits.rs` were each seen to fail without the fix. Two have Linux hosts, and also check that the host keeps to its limit.

**Crashes.** What has been counted and paid is now written to shared memory as it changes, and not only when the gateway stops. `and_after_a_crash` in `nvme_waits.rs` had not ended after 55 s without that. A crash while the host has a controller still costs each of its commands one retry.
