#!/usr/bin/python3
"""A restore knows that one member's copy is behind, but tells only the monitors. When the one current member comes
back on a blank disk, or is declared lost, the stale copy goes on by itself, with no `node salvage`.

The argument `lost` declares that member lost instead of giving it a blank disk.
The control has the same two disks fail with no restore, and the groups then wait."""

import os
import sys
import time

from rig import IS_CONTROL, MIB, Cluster, finish, isolate

isolate()
c = Cluster()
old, new = os.urandom(64 * MIB), os.urandom(64 * MIB)
c.do("volume", "create", "db", "--size", "64M")
c.write("db", 0, old)
c.do("monitor", "backup", "backup")
c.stop("node-2")
c.write("db", 0, new)
time.sleep(2)
c.kill("node-0", "node-1")  # The machine of node-0 never returns.

if not IS_CONTROL:
    restored = c.restore("backup", "--forget-missing", nodes=["node-1", "node-2"])
    if restored.returncode:
        finish(False, f"the restore refused: {restored.stderr.strip()}")
    c.start(*c.names("monitor", "gateway"))
c.start("node-2")
if "lost" in sys.argv:
    assert c.until(lambda it: any(node["name"] == "node-1" and node["state"] == "down" for node in it["nodes"]))
    c.do("node", "declare-lost", "node-1", "--yes")
    c.do("node", "add")
else:
    c.blank_disk("node-1")
    c.start("node-1")
time.sleep(10)
got = c.read_chunks("db", len(new))
stale = sum(data == old[at : at + len(data)] for at, data in got.items())
wrong = sum(data != new[at : at + len(data)] for at, data in got.items())
finish(wrong, f"with no salvage, {wrong} of 16 reads gave wrong bytes ({stale} as before the last write), and {16 - len(got)} waited")
