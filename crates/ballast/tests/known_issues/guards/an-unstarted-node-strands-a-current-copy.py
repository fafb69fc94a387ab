#!/usr/bin/python3
"""mends14-1. A node joins after the backup, and never starts. node-2 is dropped, node-1 loses its disk, and the monitors are restored.
node-0 has every write, yet every group waits for a salvage. With `control` no node joins."""

import os
import time

from deployed import Cluster
from restoring import attempt_restore
from rig import CONTROL, DIR, verdict

cluster = Cluster()
cluster.make_volume("vm1", "tenant")
cluster.run("monitor", "backup", "backup")
if not CONTROL:
    assert cluster.join(cluster.token("node"), "node-3").returncode == 0
    cluster.nodes.append("node-3")
cluster.terminate("node-2")
time.sleep(3)
cluster.terminate("node-1", "node-0")
for size in (0, 256 << 20):
    os.truncate(DIR / "node-1/disk", size)
cluster.start("node-1")
time.sleep(4)
done = attempt_restore(cluster, "backup")
assert done.returncode == 0, done.stderr
cluster.start(*{*cluster.running, *cluster.nodes})
time.sleep(15)
status = cluster.status()
listed = status.get("salvageable", [])
for name in listed[:1]:
    cluster.run("node", "salvage", name, "--yes")
cluster.settle()
verdict(bool(listed), f"{status['groups']['clean']} groups were clean, with {listed} to salvage; then vm1 read {cluster.peek('vm1')}")
