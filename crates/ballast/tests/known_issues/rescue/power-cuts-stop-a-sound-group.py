#!/usr/bin/python3
"""core2-4: after a gateway has been lost in a power cut, later power cuts have sound disks called old.

A gateway does not return from a power cut, and its only volume is deleted, so `status` no longer mentions the wait.
A guest on another gateway writes once, and stays idle. The nodes' hosts then lose power 34 times.
No disk forgets anything. In the control the gateway is declared lost."""

import glob
import os
import time

from damage import BLOCK, try_read
from rig import CONTROL, Cluster, allow, until, verdict

allow(118)
c = Cluster(gateways=2, size="256M")
nodes, data = c.names("node"), os.urandom(BLOCK)


def reboot(*names):
    epoch = c.status()["epoch"]
    c.kill(*names)
    for name in names:
        os.remove(glob.glob(f"/dev/shm/*/*-{name}")[0])
    starts = [c.log(name).count("store opened") for name in names]
    c.start(*names)
    assert until(lambda: all(c.log(name).count("store opened") > before for name, before in zip(names, starts, strict=True)))
    time.sleep(0.2)
    return c.until(lambda it: it["epoch"] > epoch and it["groups"]["clean"] == it["groups"]["total"], 10)


for name in ("db", "scratch"):
    c.run("volume", "create", name, "--size", "4M")
lost = c.open("scratch", 1)
c.kill("gateway-1")
assert reboot(*nodes)
assert "gateway declare-lost" in c.run("status")
if CONTROL:
    c.run("gateway", "declare-lost", "gateway-1", "--yes")
c.run("volume", "delete", "scratch", "--yes")
assert until(lambda: "gateway declare-lost" not in c.run("status"))
guest = c.open("db")
guest.pwrite(data, 0)
rounds = 0
while rounds < 34 and reboot(*nodes):
    rounds += 1
got = try_read(guest, 0, seconds=5)
print(c.run("status"))
verdict(got != data, f"after {rounds} power cuts the read {'is right' if got == data else got}")
