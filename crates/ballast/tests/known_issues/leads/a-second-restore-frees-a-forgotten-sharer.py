#!/usr/bin/python3
"""The monitors are restored from a backup that is older than a sharing domain's start. Its gateway stays away, so the domain is
started on another hypervisor. The monitors are backed up and restored again. The gateway returns before the successor has written.

The replaced VM's write should wait. With `control`, there is no second restore. With `once` there is no first, and the second is
from the old backup.
"""

import sys

from rig import CONTROL, Cluster, patiently, peek, until, verdict
from virt import VHOST, disk, hypervisors, write


def restore(backup):
    cluster.restore(backup).check_returncode()
    cluster.start(*cluster.monitors, *cluster.nodes, "gateway-1")
    assert until(cluster.is_clean, 60, 0.5)
    patiently(lambda: peek(cluster.unix("other", 1)), 60)


ONCE = "once" in sys.argv
cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "--size", "8M", "--shared")
cluster.run("volume", "create", "other", "--size", "1M")
first, second = hypervisors(cluster, 2)
cluster.run("monitor", "backup", "older")
old = first.boot(disk(VHOST, "vm1"))
old.run(write("old"))
cluster.stop("gateway-0") if ONCE else restore("older")
new = second.boot(disk(VHOST, "vm1"))
cluster.run("monitor", "backup", "newer")
if not CONTROL:
    restore("older" if ONCE else "newer")
cluster.start("gateway-0")
patiently(lambda: peek(cluster.unix("other")))
old.run("dd if=/dev/vda of=/dev/null bs=4k count=1 iflag=direct")
new.run(write("successor"))
old.attempt(write("stale"), 10)
found = peek(cluster.unix("vm1", 1))
verdict(found != "successor", f"the successor's block reads {found!r}")
