# ci-5: Linux's NVMe host killed a reader with SIGPIPE

**How it showed.** `nvme_linux::and_so_does_one_that_reads_through_its_page_cache` failed in one full run, and then in 2 runs of 14. One of the guest's jobs had failed, with no message.

**Cause.** In the run where we caught the job's status, it was 141: it had been killed by SIGPIPE. All three had logged `failed to send request -32` as the gateway was killed.
The guest's kernel sends a request in the process that made it, and a broken socket then signals that process. The request is sent again after the reconnection. A gateway that is dead cannot prevent this.
That run also logged `Buffer I/O error ... async page read`, just after a read-ahead that Linux had cancelled itself.

**Fix.** In the tests only. The guest's jobs ignore SIGPIPE, so an error or a wrong byte still fails them. The test with a reader through the page cache excuses that one more line of the log.

**What is left.** A real guest's process can be killed in the same way, and [the NVMe page](../../docs/operating/nvme.md) says so. Writing a test for that showed that it is far worse without the kernel's multipath.
Linux then goes on sending until its recovery has begun, and a reader can also get an error (`Link has been severed`), apparently when its request has used up its retries on the broken socket. `nvme_core.max_retries=255` did not prevent that.
This is what 16 direct readers met in an emulated guest:

| kernel | multipath | the gateway was | times | readers killed | readers with an error |
| --- | --- | --- | --- | --- | --- |
| 6.1 | on | killed | 14 | 0 | 0 |
| 6.1 | off | killed | 22 | 25 | 12 |
| 6.12 | off | killed | 13 | 94 | 12 |
| 6.1 | off | stopped with SIGTERM | 13 | 46 | 2 |

With multipath on, other mixes of reads met the signal three times in about 220 kills. Writers were not tried.

**Since then** a gateway that stops in good order resets no connection, which mends the last row. A kill is as it was. See [clients-4](clients-4-a-reset-failed-the-hosts-sends.md).

**Test.** `sigpipe.py`, in `crates/ballast/tests/known_issues`, is the second row. It is a race, so it reports what it saw and cannot fail.
