#!/usr/bin/python3
"""core4-4: each election began the wait for a rebuild again.

A node dies for good, and `rebuild-after` is 20 s. The leading monitor is restarted every 12 s. The node's copies must be
rebuilt all the same. The control restarts a follower."""

from rig import CONTROL, MIB, Cluster, now, sleep, verdict

c = Cluster(nodes=4, size="256M")
c.run("config", "set", "rebuild-after", "20s")
c.run("volume", "create", "vm", "--size", "16M")
c.write("vm", 0, b"x" * (16 * MIB))
c.kill("node-3")
began = now()
for _ in range(7):
    sleep(12)
    status = c.until(lambda it: True)
    if not status["groups"]["degraded"]:
        verdict(False, f"the copies were rebuilt within {now() - began:.0f} s")
    monitor = next(it["name"] for it in status["monitors"] if (it["state"] == "leader") != CONTROL)
    c.kill(monitor)
    c.start(monitor)
print(c.run("status"))
verdict(True, f"after {now() - began:.0f} s, {status['groups']['degraded']} groups are still on two copies")
