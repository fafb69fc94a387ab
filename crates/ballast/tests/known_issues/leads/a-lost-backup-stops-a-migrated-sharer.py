#!/usr/bin/python3
"""Under libvirt and the hook, a domain has a shared volume, which a tool on its hypervisor only reads. The gateway is restarted in good
order, and the tool ends. A sharer elsewhere writes, and so does the domain. That is then migrated, and should go on writing.

With `control`, there is no tool.
"""

import signal

from rig import CONTROL, Cluster, patiently, peek, poke, sleep, spawn, verdict
from virt import VHOST, disk, hypervisors, write

cluster = Cluster(3)
cluster.run("volume", "create", "data", "--size", "64M", "--shared")
cluster.run("volume", "create", "other", "--size", "1M")
home, target = hypervisors(cluster, 2)
data = disk(VHOST, "data")
guest = home.boot(data)
guest.run(write("first"))
if not CONTROL:
    tool = spawn("tool", "qemu-io", "-r", "-f", "raw", "-c", "read 0 4k", "-c", "sleep 3000", cluster.unix("data"))
    sleep(1)
cluster.stop("gateway-0", number=signal.SIGTERM), cluster.start("gateway-0")
patiently(lambda: peek(cluster.unix("other")))
guest.run(write("again"))
CONTROL or tool.wait(20)
poke(cluster.unix("data", 2), "sharer", 8192)
guest.run(write("more"))
home.migrate(target, data).check_returncode()
answer = target.console().attempt(write("arrived"), 20)
verdict(answer != ("", 0), f"the migration succeeded, and the domain's write {'ended' if answer else 'still waited after 20 s'}")
