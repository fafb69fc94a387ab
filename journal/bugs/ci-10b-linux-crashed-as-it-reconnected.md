# ci-10b: Linux 6.1's NVMe host crashed as it reconnected

**This bug is open, and is Linux's.** The runs for [ci-10](ci-10-linux-logged-a-stale-opcode.md) found it.

**How it shows.** Once in about 2,900 kills of the gateway, the guest's kernel (Debian's 6.1.197) had an oops, and its disk never came back:

```text
BUG: kernel NULL pointer dereference, address: 00000000000000a0
RIP: 0010:kernel_sendpage+0x11/0x120
 nvme_tcp_try_send+0x591/0x9e0 [nvme_tcp]
 nvme_tcp_io_work+0x3b/0xc0 [nvme_tcp]
```

**Cause.** By the registers, the driver's worker went on with a half-sent write on a socket that the driver had already released. We did not trace what woke that worker. The guest was emulated on a crowded machine, which widens such races.

**What was tried.** Nothing. A gateway that is killed cannot choose a moment at which no write is half sent. We have not looked for it under 6.12.

**Test.** None is expected to fail, since it takes hours to show. CI kills a gateway under a Linux host about thirty times, so it may meet this in one run of a hundred. The test then times out, and its output has the oops.
