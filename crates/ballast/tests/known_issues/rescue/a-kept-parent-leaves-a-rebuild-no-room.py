#!/usr/bin/python3
"""mends16-2. Two nodes of five are gone, and the others lack the room to rebuild. A clone is flattened and its parent deleted, which
should free the parent and let the rebuild end. With `control` the clone is deleted too."""

import os
import sys

from rig import IS_CONTROL, MIB, Cluster, finish, isolate

PIECE = MIB // 2

isolate()
c = Cluster(nodes=5)
c.do("config", "set", "rebuild-after", "1h")
chunks = int(c.status()["nodes"][0]["capacity_bytes"] * 0.53) // PIECE
c.do("volume", "create", "image", "--size", chunks * 4 * MIB)
image = c.open("image")
for chunk in range(chunks):  # A little in each of many, so that the nodes fill evenly.
    image.pwrite(os.urandom(PIECE), chunk * 4 * MIB)
image.shutdown()
c.do("snapshot", "create", "image@base")
c.do("volume", "clone", "image@base", "vm")
c.stop("node-3"), c.stop("node-4")
c.do("volume", "flatten", "vm", "--wait")
c.do("volume", "delete", "image", "--yes")
if IS_CONTROL:
    c.do("volume", "delete", "vm", "--yes")
c.do("config", "set", "rebuild-after", "1s")
if "lost" in sys.argv:
    c.do("node", "declare-lost", "node-3", "node-4", "--yes")
is_clean = c.until_clean(60)
print(c.run("status").stdout)
status = c.status()
used = [100 * it["used_bytes"] // it["capacity_bytes"] for it in status["nodes"][:3]]
finish(not is_clean, f"{status['groups']['degraded']} groups lack a copy, and the nodes are {used} per cent full")
