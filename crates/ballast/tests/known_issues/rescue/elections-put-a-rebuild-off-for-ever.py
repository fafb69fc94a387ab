#!/usr/bin/python3
"""core4-4. A node dies for good, and `rebuild-after` is 20 s. The leading monitor is restarted every 12 s. The node's copies should be
rebuilt all the same, as they are with `control`, which restarts a follower."""

import time

from rig import CONTROL, Cluster, verdict

c = Cluster(nodes=4, size="256M")
c.run("config", "set", "rebuild-after", "20s")
c.run("volume", "create", "vm", "--size", "16M")
c.write("vm", 0, b"x" * (16 << 20))
c.kill("node-3")
began = time.monotonic()
for _ in range(7):
    time.sleep(12)
    status = c.until(lambda it: True)
    if not status["groups"]["degraded"]:
        verdict(False, f"the copies were rebuilt within {time.monotonic() - began:.0f} s")
    monitor = next(it["name"] for it in status["monitors"] if (it["state"] == "leader") != CONTROL)
    c.terminate(monitor)
    c.start(monitor)
print(c.run("status"))
verdict(True, f"after {time.monotonic() - began:.0f} s, {status['groups']['degraded']} groups are still on two copies")
