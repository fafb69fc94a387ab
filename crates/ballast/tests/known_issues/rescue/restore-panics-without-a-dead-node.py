#!/usr/bin/python3
"""A node dies under load, and the nightly backup is made while it is down. When the monitors are lost, the node has
no inventory to give, and `monitor restore --forget-missing` panics. The control makes the backup before the death."""

import os
import signal
import time

from rig import IS_CONTROL, MIB, Cluster, finish, isolate

isolate()
c = Cluster(nodes=4)
data = os.urandom(32 * MIB)
c.do("volume", "create", "db", "--size", "32M")
c.write("db", 0, data)
if IS_CONTROL:
    c.do("monitor", "backup", "backup")
c.send("node-3", signal.SIGSTOP)  # Its machine freezes, and never comes back.
c.write("db", 0, data)
assert c.until(lambda it: it["nodes"][3]["state"] == "down"), "the node was not found to be down"
c.kill("node-3")
time.sleep(5)
if not IS_CONTROL:
    c.do("monitor", "backup", "backup")

rest = ["node-0", "node-1", "node-2"]
restored = c.restore("backup", "--forget-missing", nodes=rest)
if restored.returncode:
    finish(True, f"the restore ended with status {restored.returncode}: {' '.join(restored.stderr.split()[:12])}")
c.start(*c.names("monitor", "gateway"), *rest)
assert c.until_clean(), "the cluster did not come back"
finish(c.read("db") != data, "the restore succeeded, and the volume was read back")
