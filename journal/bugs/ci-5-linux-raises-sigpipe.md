# ci-5: Linux's NVMe host killed a reader with SIGPIPE

**How it showed.** `nvme_linux::and_so_does_one_that_reads_through_its_page_cache` failed in one full run, and then in 2 runs of 14. One of the guest's jobs had failed, with no message.

**Cause.** In the run where we caught the job's status, it was 141: it had been killed by SIGPIPE. All three had logged `failed to send request -32` as the gateway was killed.
The guest's kernel sends a request in the process that made it, and a broken socket then signals that process. The request is sent again after the reconnection. A gateway that is dead cannot prevent this.
That run also logged `Buffer I/O error ... async page read`, just after a read-ahead that Linux had cancelled itself.

**Fix.** In the tests only. The guest's jobs ignore SIGPIPE, so an error or a wrong byte still fails them. The test with a reader through the page cache excuses that one more line of the log.

**What is left.** A real guest's process can be killed in the same way when its gateway dies. [The NVMe page](../../docs/operating/nvme.md) says so. No test shows it on purpose, and later kernels were not tried.
