#!/usr/bin/python3
"""A flattening goes on from where it was after a salvage has undone its copies, and then lets go of the parent.
The clone reads zeroes for data that the salvaged disk had. The control orders the flattening after the salvage."""

import os
import signal
import time

from rig import IS_CONTROL, MIB, Cluster, differing, finish, isolate, within

isolate()
c = Cluster()
nodes, data = c.names("node"), os.urandom(96 * MIB)
c.do("volume", "create", "image", "--size", "96M")
c.write("image", 0, data)
c.do("snapshot", "create", "image@base")
c.do("volume", "clone", "image@base", "vm")
c.stop(*nodes)
for name in nodes:
    c.save_disk(name, f"{name}.old")
c.start(*nodes)
assert c.until_clean(), "the nodes did not come back"
time.sleep(2)

if IS_CONTROL:
    c.kill(*nodes)
else:
    c.do("volume", "flatten", "vm")
    # The nodes run in short bursts, so that the flattening is caught on its way.
    progress = None
    for _ in range(2000):
        for name in nodes:
            c.send(name, signal.SIGSTOP)
        time.sleep(0.02)
        progress = c.get("volume", "info", "vm")["flattening"]
        if not progress or progress["done"]:
            break
        for name in nodes:
            c.send(name, signal.SIGCONT)
        time.sleep(0.01)
    c.kill(*nodes)
    assert progress and progress["done"] < len(data), "the flattening was not caught on its way"
    print(f"the flattening has done {progress['done'] // MIB} MiB of {len(data) // MIB}")

for name in nodes:
    c.put_disk(name, f"{name}.old")
c.start(*nodes)
status = c.until(lambda it: len(it["salvageable"]) == len(nodes))
assert status, "status asks for no salvage"
c.do("node", "salvage", status["salvageable"][0], "--yes", "--wait")
c.do("volume", "flatten", "vm", "--wait")
assert c.read("image@base") == data, "the salvaged disk lacked the parent's data"
got = within(40, lambda: c.read("vm"))
if not isinstance(got, bytes):
    finish(False, f"the clone gave no wrong bytes: {got}")
wrong, zeroes = differing(got, data)
finish(wrong, f"the parent is whole, and the flattened clone, which nobody has written, reads {wrong} wrong blocks ({zeroes} of zeroes)")
