#!/usr/bin/python3
"""The source's gateway is told to stop while a vhost domain migrates. It waits for the migration, and stays stopped.

The guest should write on its target. With `control`, the gateway is told to stop after the migration.
"""

import signal

from rig import CONTROL, Cluster, Later, until, verdict
from virt import VHOST, disk, hypervisors, write

cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "--size", "8M")
source, target = hypervisors(cluster, 2)
own = disk(VHOST, "vm1")
source.boot(own).run(write("before"))
migration = Later(lambda: source.migrate(target, own, options="--bandwidth 1"))
assert until(lambda: "Data processed" in source.run("domjobinfo vm1"), 30)
if not CONTROL:
    cluster.send("gateway-0", signal.SIGTERM)
source.run("migrate-setspeed vm1 1000")
migration.wait().check_returncode()
cluster.stop("gateway-0", number=signal.SIGTERM)
answer = target.console().attempt(write("after"), 15)
verdict(not answer, f"the guest's write {'has ended' if answer else 'still waits'}: {cluster.attachments('vm1')}")
