#!/usr/bin/python3
"""A store has room for fifteen enlargements. The sixteenth is ignored, and nothing says so. The control makes fifteen."""

import os

from rig import CONTROL, MIB, Cluster, allow, verdict

allow(110)
c = Cluster(size="512M")
disk = c.all["node-0"]["disk"]


def capacity(status):
    return next(it["capacity_bytes"] for it in status["nodes"] if it["name"] == "node-0")


def enlarge():
    before = capacity(c.status())
    c.terminate("node-0")
    os.truncate(disk, os.path.getsize(disk) + 256 * MIB)
    c.start("node-0")
    return c.until(lambda it: capacity(it) > before, 15)


for count in range(1, 16 if CONTROL else 17):
    seen = len(c.log("node-0"))
    if not enlarge():
        said = (c.log("node-0")[seen:] + c.run("status")).lower()
        is_silent = "grow" not in said and "enlarge" not in said
        verdict(is_silent, f"enlargement {count} gave no room, and {'nothing' if is_silent else 'the node'} said so")
verdict(False, "every enlargement gave room")
