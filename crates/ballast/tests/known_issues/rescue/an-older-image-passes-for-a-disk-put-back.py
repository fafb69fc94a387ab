#!/usr/bin/python3
"""After a restore, node-2 has the best image. The operator tries another image in node-0, which is older than node-2's.
It says so, but is listed first, and the salvage of node-2 is refused. The control leaves node-0's image alone."""

import os
import time

from rig import IS_CONTROL, MIB, Cluster, differing, finish, isolate

isolate(110)
c = Cluster(size="256M")
nodes, data = c.names("node"), os.urandom(3 * MIB)
c.do("volume", "create", "db", "--size", "4M")
for day in range(3):
    c.write("db", day * MIB, data[day * MIB:(day + 1) * MIB])
    time.sleep(2)
    for name in nodes:
        c.save_disk(name, f"{name}.{day}")
c.write("db", 3 * MIB, os.urandom(MIB))
time.sleep(2)
c.do("monitor", "backup", "backup")
c.kill(*nodes)
time.sleep(1)
for name, day in zip(nodes, (0, 0, 2), strict=True):
    c.put_disk(name, f"{name}.{day}")
c.start(*nodes)
assert c.until(lambda it: len(it["salvageable"]) == 3), "status asks for no salvage"
time.sleep(1)
restored = c.restore("backup")
assert restored.returncode == 0, restored.stderr
c.start(*c.all)
assert c.until(lambda it: len(it["salvageable"]) == 3), "status asks for no salvage"
time.sleep(2)
c.stop("node-0")
if not IS_CONTROL:
    c.put_disk("node-0", "node-0.1")
c.start("node-0")
time.sleep(3)
listed = c.status()["salvageable"]
done = c.run("node", "salvage", "node-2", "--yes")
print(done.stdout + done.stderr)
for _ in nodes:
    time.sleep(1)
    for name in c.status()["salvageable"][:1]:
        c.do("node", "salvage", name, "--yes")
assert c.until_clean()
wrong, _ = differing(c.read("db")[:len(data)], data)
finish(
    wrong,
    f"status listed {', '.join(listed)}; node-2 was {'refused' if done.returncode else 'salvaged'}; {wrong} of its blocks are lost",
)
