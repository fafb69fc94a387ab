# fronts5-2: a hypervisor's reboot loses a save that the monitors missed

**This bug is open.** [A check of the clients and connectors](../checks/fronts5.md) found it.

**How it shows.** A domain is saved while the monitors have no quorum, as when a whole cluster is shut down, and its hypervisor boots again before they return. Its latest image is refused, with advice to boot it afresh.

**Cause.** The hook's note of the save is in the directory of sockets, which a boot empties. The monitors then end the attachment because the machine has booted, and have no record of the save.

**A fix to try.** Keep unheard ends in the gateway's state directory too, and pass them on before the new boot is reported. None has been tried.

**Test.** `leads/a-reboot-loses-a-save-that-the-monitors-missed.py` is expected to fail.
