#!/usr/bin/python3
"""One block has rotted on all three members, and has been given up. Later two of them die. The survivor's second copy waits for a
dead member that is known to lack the block, so the whole group takes no write. In the control no block is lost."""

import os
import time

from damage import BLOCK, spoil, try_read, try_write
from rig import CONTROL, Cluster, allow, verdict

allow(118)
c = Cluster(nodes=5, size="256M")
c.run("volume", "create", "db", "--size", "4M")
c.write("db", 0, data := os.urandom(64 * BLOCK))
time.sleep(3)
members, guest = c.json("volume", "locate", "db", 0)["home"], c.open("db")
if not CONTROL:
    assert all(spoil(c, name, [data[:BLOCK]]) for name in members)
    assert try_read(guest, 0) == "EIO"
    assert c.until(lambda it: it["lost_blocks"], 5)
    time.sleep(5)
assert c.until_clean(45)
c.kill(*members[1:])
result = try_write(guest, 8 * BLOCK, os.urandom(BLOCK), 50)
print(c.run("status"))
verdict(result != "done", f"with three live nodes, a write to a sound block of the group: {result}")
