#!/usr/bin/python3 -B
"""A machine has nodes and a gateway. The package's unit gives the gateway `PrivateDevices=yes`, so it cannot see the drives
to which the nodes' `.disk` links lead. A directory that is hidden from the gateway stands in for /dev here.

The three nodes and the gateway are killed. The gateway starts first, and then two of the nodes. No power has failed, so
they must go on without the third (P42). With `control`, the gateway can see the drives."""

import os
import signal
import time

from rig import BLOCK, CONTROL, MIB, NEW, Cluster, isolate, verdict

scratch, G = isolate(), "gateway-0"
os.mkdir(dev := f"{scratch}/dev")
disks = []
for n in range(3):
    open(f"{dev}/drive{n}", "w").truncate(512 * MIB)
    os.symlink(f"{dev}/drive{n}", f"{scratch}/node{n}.disk")
    disks += ["--disk", f"{scratch}/node{n}.disk"]
cluster = Cluster(scratch + "/c", more=disks)
open(unit := f"{scratch}/as-its-unit", "w").write(
    f"""#!/bin/sh\nexec unshare --mount sh -ec '{"true" if CONTROL else f"mount -t tmpfs none {dev}"}; exec {NEW} "$@"' - "$@"\n"""
)
os.chmod(unit, 0o755)

cluster.do("volume", "create", "vm", "--size", "64M")
guest = cluster.open("vm")
for at in range(0, 64 * MIB, 4 * MIB):
    guest.write(at, b"x" * BLOCK)
guest.leave()
time.sleep(12)


def markers():
    return sorted(it.split("-", 1)[1] for it in os.listdir("/dev/shm/ballast-0") if "node" in it)


before = markers()
cluster.end(signal.SIGKILL, *cluster.named("node"), G)
cluster.start(G, program=unit)
time.sleep(0.5)
print(f"markers before the gateway started: {before}, and after: {markers()}")
cluster.start("node-0", "node-1")

guest = cluster.open("vm")
guest.s.settimeout(60)
try:
    assert all(guest.read(at, BLOCK) == b"x" * BLOCK for at in range(0, 64 * MIB, 4 * MIB))
except TimeoutError:
    print(cluster.run("status").stdout)
    verdict(True, "the two nodes were only killed, but a read has waited 60 s for the third")
verdict(False, "the two nodes went on without the third")
