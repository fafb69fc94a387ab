#!/usr/bin/python3
"""A client keeps writing a shared volume while its gateway is reloaded again and again. On other gateways, tools open the volume,
write a block and leave.

No reload should disconnect the client. With `control`, there are no tools.
"""

import signal
from contextlib import suppress

import nbd
from rig import CONTROL, Cluster, Later, block, connect, now, patiently, poke, sleep, verdict

cluster = Cluster(4, 2)
cluster.run("volume", "create", "vm1", "--size", "64M", "--shared")
guest = connect(cluster.unix("vm1"))


def visit(gateway):
    while True:
        with suppress(nbd.Error):
            poke(cluster.unix("vm1", gateway), "tool", 4096)


[Later(lambda it=it: visit(it)) for it in (1, 2, 3) if not CONTROL]
end, reloads = now() + 40, 0
try:
    while now() < end:
        cluster.send("gateway-0", signal.SIGUSR2), sleep(0.5)
        reloads += 1
        guest.pwrite(block("guest"), 0)
except nbd.Error:
    again = Later(lambda: patiently(lambda: connect(cluster.unix("vm1")), 10)).wait()
    verdict(True, f"reload {reloads} disconnected the client, and connecting again gives: {again}")
verdict(False, f"the client outlived {reloads} reloads")
