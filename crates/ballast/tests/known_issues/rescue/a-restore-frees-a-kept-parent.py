#!/usr/bin/python3
"""mends16-3. A clone is flattened while a node is away, its parent is deleted, and a block rots on both new copies. The monitors are
restored from a backup that precedes the flattening. The block should be mended from the parent, as it is with `control`, whose backup
is later."""

import os

from damage import BLOCK, spoil, try_read
from rig import CONTROL, MIB, Cluster, until, verdict

c, data = Cluster(size="256M"), os.urandom(4 * MIB)
c.run("volume", "create", "image", "--size", "4M")
c.write("image", 0, data)
c.run("snapshot", "create", "image@base")
c.run("volume", "clone", "image@base", "vm")
c.run("monitor", "backup", "before")
c.kill("node-2")
c.run("volume", "flatten", "vm", "--wait")
c.run("volume", "delete", "image", "--yes")
c.run("monitor", "backup", "after")
c.terminate("node-0", "node-1")
assert all(spoil(c, node, [data[:BLOCK]]) for node in ("node-0", "node-1"))
c.restore("after" if CONTROL else "before").check_returncode()
c.start(*c.all)
assert c.until_clean(60)
guest = c.open("vm")
is_mended = until(lambda: try_read(guest, 0) == data[:BLOCK], 30, 0.5)
verdict(not is_mended, "the block is " + ("mended" if is_mended else "lost"))
