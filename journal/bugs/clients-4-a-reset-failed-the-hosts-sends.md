# clients-4: a gateway's restart failed the writes of an NVMe host without multipath

**How it showed.** Found by an independent tester of the clients and connectors. With `nvme_core.multipath=N` and writes of 1 MiB at depth 32, about one restart in three gave programs ENOLINK, under Linux 6.1 and 6.12, after SIGTERM or SIGKILL.

**Cause.** A closed socket answers data with a reset. Until Linux's recovery has stopped the queue, each request that it tries to send then fails, is retried at once on the same socket, and soon has no retries left. [ci-5](ci-5-linux-raises-sigpipe.md) is the same race.

**Fix.** A queue now ends with only its sending side closed, which begins the host's recovery. What arrives is thrown away until the host hangs up.
At first the gateway did that itself, for at most 2 s. That mended an orderly stop: the readers met neither the signal nor an error in 26 stops, where 48 had in 13. But in 25 kills, 14 died of SIGPIPE and 7 had an error.
[A second process](../nvme-holder.md) now does it in every case, for up to a minute.

**What else was tried.**

- *Smaller capsules,* so that fewer sends would wait behind a full socket. With 8 KiB, writes still failed at the seventh kill, and large writes would cost a round trip more. Readers, who send no data, fail too.
- *More retries:* `nvme_core.max_retries=255` did not prevent the errors.

**Tests.** `a_gateway_that_stops_fails_no_send_of_its_host_and_writes_none_of_them`, `nor_does_a_lane_that_ends_one_queue`, and those in `nvme_holder.rs`.

**Cost.** A stop takes 2 s if an NVMe host does not hang up.
