#!/usr/bin/python3
"""Two volumes lose 20 blocks each, and a scrub finds them all. `status` names 16, of one volume, and says that every other
block is served. In the control each loses 4."""

import os
import time

from damage import BLOCK, blocks_of, spoil, try_read
from rig import CONTROL, Cluster, allow, verdict

allow(110)
c = Cluster(size="256M")
each, ruined = 4 if CONTROL else 20, []
for volume in ("mail", "db"):
    c.run("volume", "create", volume, "--size", "4M")
    c.write(volume, 0, data := os.urandom(64 * BLOCK))
    ruined += blocks_of(data)[:each]
time.sleep(3)
for name in c.names("node"):
    assert spoil(c, name, ruined) == len(ruined)
c.attempt("scrub", "--wait")
failing = set()
for volume in ("mail", "db"):
    guest = c.open(volume)
    failing |= {(volume, at) for at in range(0, 64 * BLOCK, BLOCK) if try_read(guest, at) == "EIO"}
assert len(failing) == len(ruined)
c.until(lambda it: len(it["lost_blocks"]) == len(failing), 15)
named = {(it["volume"], it["offset"]) for it in c.status()["lost_blocks"]}
print(text := c.run("status"))
unnamed = sorted({volume for volume, _ in failing} - {volume for volume, _ in named})
hides_some = named != failing and "Every other block is served" in text
verdict(unnamed or hides_some, f"{len(failing)} blocks give EIO and status names {len(named)}; volumes that it leaves out: {unnamed}")
