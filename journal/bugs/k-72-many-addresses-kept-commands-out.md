# k-72: strangers with many addresses kept commands out

**Found** by reading, and admitted in `security.md` at 62589170.

**How it showed.** With 1,600 idle connections from 200 addresses at each monitor, release 0.3 answered an admin's command with "no quorum" (1 run).

**Cause.** When all places were taken the API accepted nothing, so an admin waited in the kernel's queue behind the strangers.

**Fix.** Callers now wait in the process. One from any of the last 64 addresses that have shown an admin's credential goes first, and takes a stranger's place.

**Test.** `many-addresses-keep-commands-out.py`, which fails on 0.3.

**Cost.** Strangers can hold 1,024 more descriptors at each HTTP port.

**Still open.** A caller from a new address, or just after a monitor's restart, cannot be told from a stranger until its handshake is done. `strangers_with_many_addresses…` in `daemon/src/http.rs` is expected to fail.
Nothing has been tried for readers that hold each other up, or for two gateways that lie together about their queues.
