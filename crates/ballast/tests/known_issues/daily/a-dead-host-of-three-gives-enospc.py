#!/usr/bin/python3
"""Three hosts of six disks are a fifth full. One host is down for longer than `rebuild-after`. Its disks are "rebuilt" onto each
other, until one dead disk is the home of every group. Tenants then get ENOSPC, though every live disk is four fifths empty.

The control leaves `rebuild-after` at five minutes."""

import os
import time

import nbd
from machines import Cluster
from rig import CONTROL, KIB, MIB, verdict, within

cluster = Cluster({f"h{it}": f"r{it}" for it in range(3)}, disks="abcdef", size=160 * MIB)
cluster.run("volume", "create", "v", "--size", "64G")
guest, block = cluster.open("v"), os.urandom(4096)
# Each of these writes takes one segment of 256 KiB on three disks.
segments = int(cluster.status()["capacity_bytes"] * 0.18 / 3 / (256 * KIB))
for chunk in range(segments):
    guest.pwrite(block, chunk * 4 * MIB)
time.sleep(12)
cluster.show("health"), cluster.show("df")
free = cluster.status()["space"]["writable_bytes"]

if not CONTROL:
    cluster.run("config", "set", "rebuild-after", "2s")
cluster.kill(*[f"h2-{it}" for it in "abcdef"])
time.sleep(25)
status = cluster.status()
cluster.show("health"), cluster.show("df"), cluster.show("node list")
fullest = max(100 * it["used_bytes"] // it["capacity_bytes"] for it in status["nodes"] if it["host"] != "h2")
rebuilt = [it["subject"] for it in cluster.json("events") if it["kind"] == "rebuilding"]
outcomes = [within(3, lambda: guest.pwrite(block, (segments + it) * 4 * MIB) or "done") for it in range(40)]
refused = sum(isinstance(it, nbd.Error) and it.errno == "ENOSPC" for it in outcomes)
verdict(
    refused > 0 or None in outcomes,
    f"{len(rebuilt)} of h2's 6 disks were called rebuilt, what tenants can write went from {free // MIB} MiB to "
    f"{status['space']['writable_bytes'] // MIB} MiB, and of 40 first writes {refused} got ENOSPC and {outcomes.count(None)} waited, "
    f"with the fullest disk of h0 and h1 at {fullest}%",
)
