#!/usr/bin/python3
"""A block of an image rots on all three disks. If the image has been deleted and only its clone reads it, the clone
gets EIO while `status` says "Healthy" and `health` exits 0. The control does not delete the image."""

import mmap
import os
import time

import nbd
from rig import CONTROL, MIB, Cluster, verdict, within

c = Cluster(size="512M")
nodes, data = c.names("node"), os.urandom(4 * MIB)
c.run("volume", "create", "image", "--size", "4M")
c.write("image", 0, data)
c.run("snapshot", "create", "image@base")
c.run("volume", "clone", "image@base", "vm")
if not CONTROL:
    c.run("volume", "delete", "image", "--yes")
time.sleep(3)
c.terminate(*nodes)
for name in nodes:
    with open(c.all[name]["disk"], "r+b") as disk, mmap.mmap(disk.fileno(), 0) as mapped:
        at = 0
        while (at := mapped.find(data[MIB : MIB + 64], at)) >= 0:
            mapped[at : at + 64] = bytes(64)
c.start(*nodes)
assert c.until_clean(), "the nodes did not come back"
guest = c.open("vm")
assert isinstance(within(40, lambda: guest.pread(4096, MIB)), nbd.Error), "the block was not lost"
c.until_clean(60)  # The search for the block lasts 30 s.
time.sleep(2)
accepted = c.attempt("volume", "accept-old", "vm", MIB, "--yes")
print(f"accept-old vm: exit {accepted.returncode}, {(accepted.stdout + accepted.stderr).strip()}")
assert isinstance(within(40, lambda: guest.pread(4096, MIB)), nbd.Error), "the block has come back"
lost, health = c.status()["lost_blocks"], c.attempt("health")
verdict(
    not lost or health.returncode == 0,
    f"the clone gets EIO, status lists {len(lost)} lost blocks, and health exits {health.returncode}: {health.stdout.splitlines()[0]}",
)
