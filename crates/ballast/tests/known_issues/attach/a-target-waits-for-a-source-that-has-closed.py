#!/usr/bin/python3
"""A gateway with two lanes is reloaded under a running VM, whose volume thereby changes its lane. Later that VM migrates without libvirt.

The source closes the volume itself, so the target's first write should go ahead. With `control` there is no reload.
"""

import signal

from rig import CONTROL, Cluster, Later, block, connect, say, sleep, verdict

cluster = Cluster(2, 2)
cluster.run("volume", "create", "vm1", "vm2", "--size", "64M")
neighbour = connect(cluster.uri("vm2", 0))
source = connect(cluster.uri(cluster.run("volume", "attach", "vm1", "--holder", "source"), 0))
neighbour.shutdown()
sleep(1)
if not CONTROL:
    cluster.send("gateway-0", signal.SIGUSR2)
sleep(10)
source.pwrite(block("one"), 0)
target = connect(cluster.uri(cluster.run("volume", "attach", "vm1", "--holder", "target", "--migrating"), 1))
source.shutdown()
writing = Later(lambda: target.pwrite(block("two"), 0) or "ended")
result = writing.wait(40)
say(cluster.attachments("vm1"), "open on", cluster.json("volume", "info", "vm1")["open_on"])
verdict(result != "ended", f"the source has closed the volume, and the target's first write has {result or 'not ended after 40 s'}")
