#!/usr/bin/python3
"""k-47. Three machines are missing at a restore, and their groups are given up. They return in time, and show that the
empty members are stale. But `status` offers only the empty members, and a salvage of the real holders is refused.
The control has every node's inventory."""

import os
import time

from rig import IS_CONTROL, MIB, Cluster, differing, finish, isolate

isolate()
c = Cluster(nodes=6)
data = os.urandom(192 * MIB)
c.do("volume", "create", "db", "--size", "192M")
c.write("db", 0, data)
c.do("monitor", "backup", "backup")
time.sleep(1)
left, missing = c.names("node")[:3], c.names("node")[3:]
restored = c.restore("backup", "--forget-missing", "--give-up-lost-groups", nodes=left + missing * IS_CONTROL)
assert restored.returncode == 0, restored.stderr
c.start(*c.names("monitor"), *missing)
assert c.until(lambda it: len(it["nodes"]) == 6), "the missing nodes did not return"
time.sleep(3)
c.start(*left, "gateway-0")
c.until_clean(10)

offered = c.status()["salvageable"]
taken = [name for name in missing if offered and c.run("node", "salvage", name, "--yes").returncode == 0]
for _ in range(6):
    if not c.until_clean(4):
        c.run("node", "salvage", *c.status()["salvageable"][:1], "--yes")
assert c.until_clean(), "the cluster did not come back"
wrong, zeroes = differing(c.read("db"), data)
finish(
    wrong and offered, f"status offered {offered}, {len(taken)} of the real holders could be salvaged, and {zeroes} blocks read as zeroes"
)
