#!/usr/bin/python3
"""In four unequal racks, `df` says that "any one host's copies would fit elsewhere", and `ballast_loss_fits{of="host"}` is 1.
A host of middling size dies, and `status` says that its data would not fit.

The control stores so little that every loss does fit."""

import time

from machines import Cluster
from rig import CONTROL, MIB, verdict

cluster = Cluster({"b1": "b", "b2": "b", "c1": "c", "c2": "c", "a1": "a"}, size=384 * MIB, domain="rack")
cluster.join("a2", "a", "a", 448 * MIB), cluster.join("a3", "a", "a", 448 * MIB), cluster.join("d1", "d", "a", 160 * MIB)
assert cluster.until(lambda it: len(it["nodes"]) == 8)
time.sleep(4)
assert cluster.until_clean()
cluster.run("volume", "create", "v", "--size", "64G")
guest = cluster.open("v")
# Each of these writes takes one segment of 256 KiB on three disks.
for chunk in range(4 * (100 if CONTROL else 420)):
    guest.pwrite(b"a" * 4096, chunk * 4 * MIB)
time.sleep(12)
cluster.show("tree"), cluster.show("df")
said = next(it["outcome"] for it in cluster.status()["space"]["losses"] if it["of"] == "host")
cluster.run("config", "set", "rebuild-after", "2s")
cluster.kill("b1-a")
time.sleep(8)
cluster.show("health")
obstacle = cluster.status()["rebuild_obstacle"]
verdict(
    said == "fits" and obstacle, f"of the loss of any host df said {said!r}; once b1 was lost, the obstacle to its rebuild was: {obstacle}"
)
