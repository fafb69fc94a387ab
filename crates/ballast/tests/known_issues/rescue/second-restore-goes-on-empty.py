#!/usr/bin/python3
"""k-47. A restore finds one copy of a group, and names an empty node as its second member. That node writes a complete
log. A second restore without the real holder then goes on empty, where it should refuse.
The control does not start the nodes between the two restores."""

import os
import time

from rig import IS_CONTROL, MIB, Cluster, finish, isolate

isolate()
c = Cluster(nodes=6)
data = os.urandom(128 * MIB)
c.do("volume", "create", "db", "--size", "128M")
c.write("db", 0, data)
c.do("monitor", "backup", "backup")
time.sleep(1)

left = ["node-0", "node-1", "node-2", "node-3"]  # Two machines are gone, so some groups have one copy.
first = c.restore("backup", "--forget-missing", nodes=left)
assert first.returncode == 0, first.stderr
left.remove("node-3")  # A third does not start again.
if not IS_CONTROL:
    c.start(*c.names("monitor"), *left)
    assert c.until(lambda it: sum(node["state"] == "up" for node in it["nodes"]) == 3), "the nodes did not start"
    time.sleep(3)
second = c.restore("backup", "--forget-missing", nodes=left)
if second.returncode:
    finish(False, f"the second restore refused: {second.stderr.strip()}")
c.start(*c.names("monitor", "gateway"), *left)
c.until_clean(20)
got = c.read_chunks("db", len(data))
wrong = [part for at, part in got.items() if part != data[at : at + len(part)]]
zeroes, health = sum(not any(part) for part in wrong), c.status()["health"]
finish(wrong, f"the second restore succeeded, the cluster is {health}, and {len(wrong)} of 32 chunks read wrong ({zeroes} as zeroes)")
