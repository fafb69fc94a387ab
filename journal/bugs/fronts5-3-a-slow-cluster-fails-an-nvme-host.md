# fronts5-3: a slow cluster fails an NVMe host's writes

**This bug is open.** [A check of the clients and connectors](../checks/fronts5.md) found it.

**How it shows.** A Linux host without multipath has queued more than the cluster serves in six of its timeouts. Its writes fail with EIO. With the default of 30 s, that happened to 384 MiB on disks that took 2 MiB/s, and not at 8 MiB/s.

**Cause.** Each timeout costs every queued command a retry. The gateway holds a host back for a stall or for the volume's limits. Here there is no limit, and the rehearsal of the oldest command is answered.

**A fix to try.** After such a timeout, give the host a controller with shorter queues, so that its oldest commands end first. None has been tried.

**Test.** `leads/an-nvme-host-gets-errors-from-a-slow-cluster.py` reports it.
