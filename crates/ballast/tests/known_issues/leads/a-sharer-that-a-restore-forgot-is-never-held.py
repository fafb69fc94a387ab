#!/usr/bin/python3
"""The monitors are restored from a backup that is older than a sharing domain's start. Its gateway stays away, so the domain is
started on another hypervisor. The gateway returns before the successor has written.

The replaced VM's write should wait. With `control`, the gateway returns before that start.
"""

from rig import CONTROL, Cluster, patiently, peek, until, verdict
from virt import VHOST, disk, hypervisors, write

cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "--size", "8M", "--shared")
cluster.run("volume", "create", "other", "--size", "1M")
first, second = hypervisors(cluster, 2)
cluster.run("monitor", "backup", "backup")
old = first.boot(disk(VHOST, "vm1"))
old.run(write("old"))
cluster.restore("backup").check_returncode()
cluster.start(*cluster.monitors, *cluster.nodes, "gateway-1")
assert until(cluster.is_clean, 60, 0.5)
patiently(lambda: peek(cluster.unix("other", 1)), 60)
new = CONTROL or second.boot(disk(VHOST, "vm1"))
cluster.start("gateway-0")
patiently(lambda: peek(cluster.unix("other")))
old.run("dd if=/dev/vda of=/dev/null bs=4k count=1 iflag=direct")
new = second.boot(disk(VHOST, "vm1")) if CONTROL else new
new.run(write("successor"))
old.attempt(write("stale"), 10)
found = peek(cluster.unix("vm1", 1))
verdict(found != "successor", f"the successor's block reads {found!r}")
