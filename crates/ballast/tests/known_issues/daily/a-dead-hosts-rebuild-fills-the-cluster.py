#!/usr/bin/python3
"""Four hosts of six disks are three quarters full, and `health` says that a lost host's groups "would stay on two copies".
One host dies. Its disks are rebuilt all the same, until the others are full and tenants get ENOSPC.

The control leaves `rebuild-after` at five minutes, so that no rebuild begins."""

import os
import time

import nbd
from machines import Cluster
from rig import CONTROL, KIB, MIB, verdict, within

cluster = Cluster({f"h{it}": "r" for it in range(4)}, disks="abcdef", size=160 * MIB)
cluster.run("volume", "create", "v", "--size", "64G")
guest, block = cluster.open("v"), os.urandom(4096)
# Each of these writes takes one segment of 256 KiB on three disks.
segments = int(cluster.status()["capacity_bytes"] * 0.76 / 3 / (256 * KIB))
for chunk in range(segments):
    guest.pwrite(block, chunk * 4 * MIB)
assert cluster.until(lambda it: it["space"]["losses"][0]["outcome"] == "no_room", 60), "the loss of a host would fit"
time.sleep(12)
cluster.show("health"), cluster.show("df")
free = cluster.status()["space"]["writable_bytes"]

if not CONTROL:
    cluster.run("config", "set", "rebuild-after", "5s")
cluster.kill(*[f"h3-{it}" for it in "abcdef"])
time.sleep(25)
status = cluster.until(lambda it: it["groups"]["moving"] == 0, 15) or cluster.status()
cluster.show("health")
fullest = max(100 * it["used_bytes"] // it["capacity_bytes"] for it in status["nodes"] if it["host"] != "h3")
rebuilt = [it["subject"] for it in cluster.json("events") if it["kind"] == "rebuilding"]
outcomes = [within(10, lambda: guest.pwrite(block, (segments + it) * 4 * MIB) or "done") for it in range(40)]
refused = sum(isinstance(it, nbd.Error) and it.errno == "ENOSPC" for it in outcomes)
verdict(
    refused > 0 or fullest > 95,
    f"{len(rebuilt)} of the dead host's 6 disks were rebuilt, the fullest disk is at {fullest}%, what tenants can write went from "
    f"{free // MIB} MiB to {status['space']['writable_bytes'] // MIB} MiB, and {refused} of 40 first writes (10 MiB) got ENOSPC",
)
