#!/usr/bin/python3
"""Under libvirt and the hook, a domain starts with a private volume, which is then shared. A tool on its hypervisor reads it, and ends
when the gateway is restarted. A sharer elsewhere writes, and so does the domain. That is then migrated, and should go on writing.

With `from-0.3-`, the volume is shared from the first, and the domain starts before `upgrade finish`. With `control`, there is no tool.
"""

import os
import signal

from rig import BALLAST, CONTROL, Cluster, connect, patiently, peek, poke, until, verdict
from virt import VHOST, disk, hypervisors, write

old = os.environ.get("OLD_BALLAST")
cluster = Cluster(3, program=old or BALLAST)
cluster.run("volume", "create", "data", "--size", "64M", *["--shared"] * bool(old))
cluster.run("volume", "create", "other", "--size", "1M")
if old:
    cluster.stop(*cluster.all, number=signal.SIGTERM)
    cluster.program = BALLAST
    cluster.start(*cluster.all)
    assert until(cluster.is_clean, 60, 0.5)
home, target = hypervisors(cluster, 2)
data = disk(VHOST, "data")
guest = home.boot(data)
guest.run(write("first"))
tool = CONTROL or connect(cluster.unix("data"))
cluster.stop("gateway-0", number=signal.SIGTERM), cluster.start("gateway-0")
patiently(lambda: peek(cluster.unix("other")))
guest.run(write("again"))
patiently(lambda: cluster.run(*(("upgrade", "finish", "--yes") if old else ("volume", "share", "data"))))
patiently(lambda: poke(cluster.unix("data", 2), "sharer", 8192))
guest.run(write("more"))
home.migrate(target, data).check_returncode()
answer = target.console().attempt(write("arrived"), 20)
verdict(answer != ("", 0), f"the migration succeeded, and the domain's write {'ended' if answer else 'still waited after 20 s'}")
