#!/usr/bin/python3
"""A block of a clone's parent is lost, and a node that was away has its bytes. `accept-old` on the clone succeeds, and says that
no block is lost, though it still gives EIO. The parent has been deleted, so no order can reach that copy.
The control keeps the parent, and names it in the order."""

import os
import time

from damage import BLOCK, spoil_checksums, try_read
from rig import IS_CONTROL, KIB, MIB, Cluster, finish, isolate

isolate(110)
c = Cluster(size="256M")
assert c.status()["nodes"][0]["capacity_bytes"] == 815 * 256 * KIB, "the disk's layout has changed"
c.do("volume", "create", "image", "--size", "4M")
c.write("image", 0, data := os.urandom(256 * KIB))
time.sleep(3)
c.kill("node-2")
c.write("image", MIB, os.urandom(BLOCK))
c.do("snapshot", "create", "image@base")
c.do("volume", "clone", "image@base", "vm")
if not IS_CONTROL:
    c.do("volume", "delete", "image", "--yes")
time.sleep(3)
c.kill("node-0", "node-1")
for name in ("node-0", "node-1"):
    spoil_checksums(c, name)
c.start(*c.names("node"))
time.sleep(10)
guest = c.open("vm")
if try_read(guest, 0, seconds=30) == data[:BLOCK]:
    finish(False, "the block was mended with no order")
done = c.run("volume", "accept-old", "image" if IS_CONTROL else "vm", 0, "--yes")
got = try_read(guest, 0)
seen = "the right bytes" if got == data[:BLOCK] else repr(got[:8])
finish(got != data[:BLOCK], f"accept-old exited {done.returncode} with {(done.stdout + done.stderr).strip()!r}, and the clone reads {seen}")
