#!/usr/bin/python3
"""The three disks that hold a clone's first chunk go back while it is being flattened. The other groups go on, so the flattening
ends while `status` asks for a salvage, which then finds nothing to begin again. The control holds it up until after the salvage."""

import os
import signal
import time

from damage import stored_ranges
from rig import IS_CONTROL, MIB, Cluster, differing, finish, isolate, wait_for

isolate(115)
c = Cluster(nodes=12, size="256M")
nodes, data = c.names("node"), os.urandom(20 * MIB)


def copies_of_first_block(disk):
    with open(disk, "rb") as file:
        return sum(os.pread(file.fileno(), end - start, start).count(data[:64]) for start, end in stored_ranges(file.fileno()))


c.do("volume", "create", "image", "--size", "20M")
c.write("image", 0, data)
c.do("snapshot", "create", "image@base")
c.do("volume", "clone", "image@base", "vm")
time.sleep(2)
assert c.until_clean()
for name in nodes:
    c.save_disk(name, f"{name}.old")
time.sleep(2)

c.send("gateway-0", signal.SIGSTOP)
c.do("volume", "flatten", "vm")
# The gateway runs in short bursts, so that the flattening is caught on its way.
while (progress := c.get("volume", "info", "vm")["flattening"]) and progress["done"] < 4 * MIB:
    c.send("gateway-0", signal.SIGCONT)
    time.sleep(0.002)
    c.send("gateway-0", signal.SIGSTOP)
    time.sleep(0.05)
assert progress, "the flattening was not caught on its way"
time.sleep(1.5)
unlucky = [it for it in nodes if copies_of_first_block(c.all[it]["disk"]) > copies_of_first_block(f"{it}.old")]
c.kill(*unlucky)
for name in unlucky:
    c.put_disk(name, f"{name}.old")
c.start(*unlucky)
assert c.until(lambda it: len(it["salvageable"]) >= 3), "status asks for no salvage"
progress = c.get("volume", "info", "vm")["flattening"]
assert progress, "the flattening was not caught on its way"
print(f"{', '.join(unlucky)} have gone back, with {progress['done'] // MIB} MiB of 20 flattened")
if not IS_CONTROL:
    c.send("gateway-0", signal.SIGCONT)
    wait_for(lambda: not c.get("volume", "info", "vm")["flattening"], 20)
for _ in unlucky:
    for name in c.status()["salvageable"][:1]:
        c.do("node", "salvage", name, "--yes")
    time.sleep(1)
c.send("gateway-0", signal.SIGCONT)
c.do("volume", "flatten", "vm", "--wait")
assert c.read("image@base") == data, "the salvaged disk lacked the parent's data"
wrong, zeroes = differing(c.read("vm"), data)
finish(wrong, f"the parent is whole, and the flattened clone, which nobody has written, reads {wrong} wrong blocks ({zeroes} of zeroes)")
