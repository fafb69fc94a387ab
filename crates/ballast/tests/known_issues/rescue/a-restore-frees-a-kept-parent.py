#!/usr/bin/python3
"""mends16-3. A clone is flattened while a node is away, its parent is deleted, and a block rots on both new copies. The monitors are
restored from a backup that precedes the flattening. The block should be mended from the parent, as it is with `control`, whose backup
is later."""

import os

from damage import BLOCK, spoil, try_read
from rig import IS_CONTROL, MIB, Cluster, finish, isolate, wait_for

isolate()
c, data = Cluster(size="256M"), os.urandom(4 * MIB)
c.do("volume", "create", "image", "--size", "4M")
c.write("image", 0, data)
c.do("snapshot", "create", "image@base")
c.do("volume", "clone", "image@base", "vm")
c.do("monitor", "backup", "before")
c.kill("node-2")
c.do("volume", "flatten", "vm", "--wait")
c.do("volume", "delete", "image", "--yes")
c.do("monitor", "backup", "after")
c.stop("node-0", "node-1")
assert all(spoil(c, node, [data[:BLOCK]]) for node in ("node-0", "node-1"))
c.restore("after" if IS_CONTROL else "before").check_returncode()
c.start(*c.all)
assert c.until_clean(60)
guest = c.open("vm")
is_mended = wait_for(lambda: try_read(guest, 0) == data[:BLOCK], 30, 0.5)
finish(not is_mended, "the block is " + ("mended" if is_mended else "lost"))
