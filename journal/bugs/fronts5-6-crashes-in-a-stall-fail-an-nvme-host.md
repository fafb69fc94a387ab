# fronts5-6: a gateway's crashes during a stall fail an NVMe host's writes

**This bug is open.** [A check of the clients and connectors](../checks/fronts5.md) found it.

**How it shows.** Writes of a Linux host without multipath wait for a stalled group, and its gateway is killed again and again, each time before they time out. After eight or nine kills they fail with EIO.

**Cause.** A stall is noted only as its queue closes. A gateway that is killed leaves no note, so the next lets the host in at once, which costs its commands a retry.

**A fix to try.** Note a stall as soon as a command has waited for two seconds. None has been tried.

**Test.** `leads/an-nvme-host-gets-errors-from-crashes-in-a-stall.py` reports it.
