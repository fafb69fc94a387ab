#!/usr/bin/python3
"""A stopped cluster is copied, gets more nodes, and is then put back to the copy, on hosts that stay up. It serves again.
Later two hosts lose power, and the third gets a blank disk. Its marker still has commit points from the history that was
given up, and they convict the two current disks. In the control no node is added, so no group splits."""

import glob
import os
import time

from damage import BLOCK, try_read
from rig import CONTROL, Cluster, allow, verdict


def pass_epoch(epoch):
    """Any changes of the map would do."""
    while c.status()["epoch"] <= epoch:
        c.run("volume", "create", "scratch", "--size", "4M")
        c.run("volume", "delete", "scratch", "--yes")


allow(118)
c = Cluster(size="256M")
everyone, nodes, block = list(c.all), c.names("node"), os.urandom(BLOCK)
c.run("volume", "create", "v", "--size", "4M")
groups = c.status()["groups"]["total"]
c.terminate(*everyone)
c.save_monitors("copy")
for name in nodes:
    c.save_disk(name, f"{name}.copy")
c.start(*everyone)
assert c.until_clean()
pass_epoch(60)
if not CONTROL:
    for _ in range(2):
        c.run("node", "add")
    c.refresh()
    assert c.until(lambda it: it["groups"]["clean"] == it["groups"]["total"] > groups), "no group has split"
last_epoch = c.status()["epoch"]
c.terminate(*c.all)
c.put_monitors("copy")
for name in nodes:
    c.put_disk(name, f"{name}.copy")
c.start(*everyone)
assert c.until_clean(), "the copy does not serve"
pass_epoch(last_epoch)
c.write("v", 0, block)
c.terminate(*c.names("gateway", "monitor"))
c.kill(*nodes)
c.blank_disk("node-0")
for path in glob.glob("/dev/shm/*/*-node-[12]*"):
    os.remove(path)
c.start(*everyone)
time.sleep(5)
status = c.until_clean(15) or c.status()
print(c.attempt("status").stdout)
got = try_read(c.open("v"), 0)
seen = "is right" if got == block else got[:8]
stale = status["salvageable"]
verdict(got != block or stale, f"one disk was replaced, `status` offers to salvage {stale}, and a read {seen}")
