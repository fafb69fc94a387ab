#!/usr/bin/python3
"""A block of a clone's parent is lost, and a node that was away has its bytes. `accept-old` on the clone succeeds, and says that
no block is lost, though it still gives EIO. The parent has been deleted, so no order can reach that copy.
The control keeps the parent, and names it in the order."""

import os
import time

from damage import BLOCK, spoil_checksums, try_read
from rig import CONTROL, KIB, MIB, Cluster, allow, verdict

allow(110)
c = Cluster(size="256M")
assert c.status()["nodes"][0]["capacity_bytes"] == 815 * 256 * KIB, "the disk's layout has changed"
c.run("volume", "create", "image", "--size", "4M")
c.write("image", 0, data := os.urandom(256 * KIB))
time.sleep(3)
c.kill("node-2")
c.write("image", MIB, os.urandom(BLOCK))
c.run("snapshot", "create", "image@base")
c.run("volume", "clone", "image@base", "vm")
if not CONTROL:
    c.run("volume", "delete", "image", "--yes")
time.sleep(3)
c.kill("node-0", "node-1")
for name in ("node-0", "node-1"):
    spoil_checksums(c, name)
c.start(*c.names("node"))
time.sleep(10)
guest = c.open("vm")
if try_read(guest, 0, seconds=30) == data[:BLOCK]:
    verdict(False, "the block was mended with no order")
done = c.attempt("volume", "accept-old", "image" if CONTROL else "vm", 0, "--yes")
got = try_read(guest, 0)
seen = "the right bytes" if got == data[:BLOCK] else repr(got[:8])
said = (done.stdout + done.stderr).strip()
verdict(got != data[:BLOCK], f"accept-old exited {done.returncode} with {said!r}, and the clone reads {seen}")
