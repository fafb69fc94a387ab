#!/usr/bin/python3
"""A store has room for fifteen enlargements. The sixteenth is ignored, and nothing says so. The control makes fifteen."""

import os

from rig import IS_CONTROL, MIB, Cluster, finish, isolate

isolate(110)
c = Cluster()
disk = c.all["node-0"]["disk"]


def capacity(status):
    return next(it["capacity_bytes"] for it in status["nodes"] if it["name"] == "node-0")


def enlarge():
    before = capacity(c.status())
    c.stop("node-0")
    os.truncate(disk, os.path.getsize(disk) + 256 * MIB)
    c.start("node-0")
    return c.until(lambda it: capacity(it) > before, 15)


for count in range(1, 16 if IS_CONTROL else 17):
    seen = len(c.log("node-0"))
    if not enlarge():
        said = (c.log("node-0")[seen:] + c.do("status")).lower()
        is_silent = "grow" not in said and "enlarge" not in said
        finish(is_silent, f"enlargement {count} gave no room, and {'nothing' if is_silent else 'the node'} said so")
finish(False, "every enlargement gave room")
