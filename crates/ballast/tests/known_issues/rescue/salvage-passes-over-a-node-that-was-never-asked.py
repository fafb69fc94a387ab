#!/usr/bin/python3
"""node-2 starts first, on the newest image, and is down again when the others start on older ones. No group was stranded while
it was up, so it was never asked what it holds. `status` offers the others, and a salvage overwrites node-2's copy.
In the control, node-2 goes down only after the others have started."""

import os
import time

from rig import IS_CONTROL, MIB, Cluster, differing, finish, isolate

isolate(110)
c = Cluster(size="256M")
nodes, new = c.names("node"), os.urandom(4 * MIB)
c.do("volume", "create", "db", "--size", "4M")
for data, imaged in (os.urandom(4 * MIB), nodes[:2]), (new, nodes[2:]), (new[:4096], []):
    c.write("db", 0, data)
    time.sleep(2)
    for name in imaged:
        c.save_disk(name, f"{name}.image")
c.kill(*nodes)
for name in nodes:
    c.put_disk(name, f"{name}.image")
c.start(*(nodes if IS_CONTROL else nodes[2:]))
time.sleep(3)
c.stop("node-2")
if not IS_CONTROL:
    c.start(*nodes[:2])
time.sleep(4)
listed = c.status()["salvageable"]
if not listed:
    finish(False, "status offers no salvage")
done = c.run("node", "salvage", listed[0], "--yes")
if done.returncode:
    finish(False, f"the salvage was refused: {done.stderr.strip()}")
time.sleep(2)
c.start("node-2")
time.sleep(3)
for name in c.status()["salvageable"][:1]:
    c.do("node", "salvage", name, "--yes")
assert c.until_clean()
wrong, _ = differing(c.read("db"), new)
finish(wrong, f"after the salvage of {listed[0]}, which status listed first, {wrong} blocks that node-2 held are lost")
