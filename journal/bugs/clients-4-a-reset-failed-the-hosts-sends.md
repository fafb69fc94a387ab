# clients-4: a gateway's restart failed the writes of an NVMe host without multipath

It is mended for a gateway that stops in good order, and **open for one that is killed.**

**How it showed.** Found by an independent tester of the clients and connectors. With `nvme_core.multipath=N` and writes of 1 MiB at depth 32, about one restart in three gave programs ENOLINK, under Linux 6.1 and 6.12, after SIGTERM or SIGKILL.

**Cause.** A closed socket answers data with a reset. Until Linux's recovery has stopped the queue, each request that it tries to send then fails, is retried at once on the same socket, and soon has no retries left. [ci-5](ci-5-linux-raises-sigpipe.md) is the same race.

**Fix.** When the gateway stops, a lane ends a queue, or the program after a reload cannot take one over, the gateway closes only its sending side. That begins the host's recovery.
It throws away what arrives until the host hangs up, for at most 2 s (`nvme/linger.rs`). The lane has let go of the socket by then, so nothing that arrives can be written.
A controller that is replaced, reset, disallowed or out of keep-alives still has its sockets shut down at once, so old writes are fenced as before.

**Tests.** `nvme::a_gateway_that_stops_fails_no_send_of_its_host_and_writes_none_of_them` and `nor_does_a_lane_that_ends_one_queue`. Without the fix a send fails in each. The case of a reload has no test of its own.

**Afterwards.** The reproducer gave no error in eight stops with SIGTERM under each kernel. The old program failed at the first. The readers of `sigpipe.py` met neither the signal nor an error in 26 such stops, where 48 had in 13.

**Cost.** A stop takes 2 s if an NVMe host does not hang up.

**What is left.** The sockets of a gateway that is killed are closed by its kernel. In 25 kills, 14 readers died of SIGPIPE and 7 had an error.
By the same reasoning the race remains for a host that does not react within the 2 s, as when it is paused, and for a queue that is still stuck when a reload replaces the program.

- *Smaller capsules* were tried, so that fewer sends would wait behind a full socket. With 8 KiB, writes still failed at the seventh kill, and large writes would cost a round trip more. Readers, who send no data, fail too.
- *More retries* were tried: `nvme_core.max_retries=255` did not prevent the errors.
- *A second process that holds the sockets,* as vhost's keeper does, was not built. It would not outlive the gateway's container, and it would have to take part in reloads and in fencing.

`sigpipe.py`, in `crates/ballast/tests/known_issues`, shows what is left, as both the signal and the error. It is a race, so it reports what it saw and cannot fail.
