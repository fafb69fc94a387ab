#!/usr/bin/python3
"""mends19-1. One node of four is down, and the others are far too full to rebuild it. A clone of 4 MiB is flattened and its parent
deleted. That parent's room cannot help, but it is freed. A block then rots on both new copies, and the node returns with no parent to
mend it from. With `control` no rebuild falls due."""

import os
import time

from damage import BLOCK, spoil, try_read
from rig import CONTROL, MIB, Cluster, allow, until, verdict

PIECE = MIB // 2

allow(240)
c, data = Cluster(nodes=4, size="256M"), os.urandom(4 * MIB)
c.run("config", "set", "rebuild-after", "1h")
c.run("config", "set", "keep-room", "off")
c.run("volume", "create", "image", "--size", "4M")
c.write("image", 0, data)
c.run("snapshot", "create", "image@base")
c.run("volume", "clone", "image@base", "vm")
chunks = int(c.status()["nodes"][0]["capacity_bytes"] * 0.96) // PIECE
c.run("volume", "create", "bulk", "--size", chunks * 4 * MIB)
bulk = c.open("bulk")
for chunk in range(chunks):  # A little in each of many, so that the nodes fill evenly.
    bulk.pwrite(b"x" * PIECE, chunk * 4 * MIB)
bulk.shutdown()


def holds(node):
    with open(c.all[node]["disk"], "rb") as disk:
        return data[:BLOCK] in disk.read()


time.sleep(65)  # The monitors record each node's size once a minute.
absent = next(filter(holds, c.names("node")))
others = [it for it in c.names("node") if it != absent]
c.kill(absent)
c.run("volume", "flatten", "vm", "--wait")
c.run("volume", "delete", "image", "--yes")
if not CONTROL:
    c.run("config", "set", "rebuild-after", "1s")
time.sleep(20)
print(c.attempt("status").stdout)
c.terminate(*others)
print("spoiled:", [spoil(c, node, [data[:BLOCK]]) for node in others])
c.start(*c.names("node"))
c.until_clean(45)
guest = c.open("vm")
is_mended = until(lambda: try_read(guest, 0) == data[:BLOCK], 20, 0.5)
verdict(not is_mended, "the block is " + ("mended" if is_mended else "lost"))
