#!/usr/bin/python3
"""An import that is under way during a salvage says "Imported", though the salvage has undone part of what it wrote.
The control begins the import after the salvage."""

import os
import subprocess
import time

from rig import BALLAST, IS_CONTROL, MIB, Cluster, differing, finish, isolate

isolate()
c = Cluster()
nodes, data = c.names("node"), os.urandom(64 * MIB)
c.stop(*nodes)
for name in nodes:
    c.save_disk(name, f"{name}.old")
c.start(*nodes)
assert c.until_clean(), "the nodes did not come back"


def begin():
    words = [BALLAST, "--cluster", c.dir, "snapshot", "import", "-", "image@base", "--raw", "--size", "64M"]
    process = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    process.stdin.write(data[: 32 * MIB])
    process.stdin.flush()
    return process


process = None if IS_CONTROL else begin()
time.sleep(2)
c.kill(*nodes)
for name in nodes:
    c.put_disk(name, f"{name}.old")
c.start(*nodes)
status = c.until(lambda it: len(it["salvageable"]) == len(nodes))
assert status, "status asks for no salvage"
c.do("node", "salvage", status["salvageable"][0], "--yes", "--wait")
process = process or begin()
said = process.communicate(data[32 * MIB :], timeout=90)[0].decode().strip()
if process.returncode:
    finish(False, f"the import failed: {said}")
wrong, zeroes = differing(c.read("image@base"), data)
finish(wrong, f"after the salvage the import said {said!r}, and its snapshot reads {wrong} wrong blocks ({zeroes} of zeroes)")
