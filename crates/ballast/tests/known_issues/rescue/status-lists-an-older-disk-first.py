#!/usr/bin/python3
"""The three members return on images of different ages. `status` lists an older one first, so following it loses writes that
another had. With `dropped`, node-2 was killed before the last write and keeps its own disk, and the other two return on images
from long before that. In the control all three images are the newest."""

import os
import sys
import time

from rig import IS_CONTROL, MIB, Cluster, differing, finish, isolate

isolate(110)
c = Cluster(size="256M")
nodes, data = c.names("node"), os.urandom(3 * MIB)
is_dropped = "dropped" in sys.argv and not IS_CONTROL
ages = {"node-0": 0, "node-1": 0} if is_dropped else dict(zip(nodes, (2, 2, 2) if IS_CONTROL else (0, 1, 2), strict=True))
c.do("volume", "create", "db", "--size", "4M")
for day in range(3):
    c.write("db", day * MIB, data[day * MIB:(day + 1) * MIB])
    time.sleep(2)
    assert c.until_clean()
    for name in ages:
        if ages[name] == day:
            c.save_disk(name, f"{name}.image")
if is_dropped:
    c.kill("node-2")
c.write("db", 3 * MIB, os.urandom(MIB))
time.sleep(3)
c.kill(*c.all)
for name in ages:
    c.put_disk(name, f"{name}.image")
c.start(*c.all)
assert c.until(lambda it: len(it["salvageable"]) == 3), "status asks for no salvage"
time.sleep(2)
listed = c.status()["salvageable"]
c.do("node", "salvage", listed[0], "--yes")
assert c.until_clean()
wrong, _ = differing(c.read("db")[:len(data)], data)
finish(wrong, f"status listed {', '.join(listed)}; salvaging the first lost {wrong} of the 768 blocks that one listed disk had")
