# ci-5: Linux's NVMe host killed a reader with SIGPIPE

**How it showed.** `nvme_linux::and_so_does_one_that_reads_through_its_page_cache` failed in one full run, and then in 2 runs of 14. One of the guest's jobs had failed, with no message.

**Cause.** In the run where we caught the job's status, it was 141: it had been killed by SIGPIPE. All three had logged `failed to send request -32` as the gateway was killed.
The guest's kernel sends a request in the process that made it, and a broken socket then signals that process. The request is sent again after the reconnection.
That run also logged `Buffer I/O error ... async page read`, just after a read-ahead that Linux had cancelled itself.

**The first fix** was in the tests only, whose jobs were made to ignore SIGPIPE. We thought that a dead gateway could do no more.

**It was far worse without the kernel's multipath.** Linux then goes on sending until its recovery has begun, and a reader can also get an error (`Link has been severed`), when its request has used up its retries on the broken socket.
`nvme_core.max_retries=255` did not prevent that. This is what 16 direct readers met in an emulated guest:

| kernel | multipath | the gateway was | times | readers killed | readers with an error |
| --- | --- | --- | --- | --- | --- |
| 6.1 | on | killed | 14 | 0 | 0 |
| 6.1 | off | killed | 22 | 25 | 12 |
| 6.12 | off | killed | 13 | 94 | 12 |
| 6.1 | off | stopped with SIGTERM | 13 | 46 | 2 |

With multipath on, other mixes of reads met the signal three times in about 220 kills. Writers were not tried.

**Fix.** [A second process holds the sockets](../nvme-holder.md), so that a gateway's death resets none. The guests' jobs in `nvme_linux.rs` no longer ignore the signal.

**Tests.** `no_program_of_a_busy_linux_host_fails_when_its_gateway_is_killed` and `a_gateway_that_is_killed_fails_no_send_of_its_host…` were seen to fail without the fix.
The rest of `nvme_holder.rs` reloads the gateway, and pauses and kills the holder.

**What is left.** The gateway and its holder can be killed together.
