#!/usr/bin/python3
"""A domain has a private volume and a shared one. Its gateway is paused, and the hook starts the domain elsewhere. The gateway wakes
before the successor has written the shared volume. Then the successor writes it, and so does the replaced VM.

The replaced VM's write should not land. With `control`, the successor also writes before the gateway wakes.
"""

import signal

from rig import CONTROL, Cluster, until, verdict
from virt import VHOST, disk, hypervisors, write

cluster = Cluster(2)
cluster.run("volume", "create", "root", "--size", "8M")
cluster.run("volume", "create", "data", "--size", "8M", "--shared")
first, second = hypervisors(cluster, 2)
disks = disk(VHOST, "root"), disk(VHOST, "data", "vdb")
old = first.boot(*disks)
old.run(write("old", "vdb"))
cluster.send("gateway-0", signal.SIGSTOP)
new = second.boot(*disks)
new.run(write("booted", "vdb" if CONTROL else "vda"))
cluster.send("gateway-0", signal.SIGCONT)
until(lambda: "gateway-0" in cluster.json("volume", "info", "data")["open_on"], 15)
new.run(write("new", "vdb"))
answer = old.attempt(write("stale", "vdb"), 10)
found = new.run("dd if=/dev/vdb bs=4k count=1 iflag=direct status=none | head -n 1")
verdict(found != "new", f"the replaced VM's write {'has ended' if answer else 'waits'}, and its successor reads {found!r}")
