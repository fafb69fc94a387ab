#!/usr/bin/python3 -B
"""A migration's target reads bytes that the source has overwritten, while a snapshot is being taken.

The target is the only one to have the volume open when the snapshot begins, and its gateway is cut off
from the monitors for a moment. The source then connects, and writes. `control` takes no snapshot."""

import time

import nbd
from rig import CONTROL, Cluster, finish, isolate, wait_for

cluster = Cluster(f"{isolate()}/c", gateways=2)
cluster.do("volume", "create", "vm", "--size", "16M")
source_name = cluster.get("volume", "attach", "vm", "--holder", "source")["export"]
cluster.write(source_name, 0, b"old!" * 1024)
target = cluster.open(cluster.get("volume", "attach", "vm", "--holder", "target", "--migrating")["export"], 1)
assert target.pread(4, 0) == b"old!"
assert wait_for(lambda: cluster.get("volume", "info", "vm")["open_on"] == ["gateway-1"]), "the source did not let go"

seen = []
with cluster.cut(["gateway-1"], cluster.monitors):
    snapshot = None if CONTROL else cluster.begin("snapshot", "create", "vm@nightly")
    time.sleep(0.5)
    source = cluster.open(source_name, 0)
    source.pwrite(b"new!" * 1024, 0)
    assert source.pread(4, 0) == b"new!"
    for _ in range(4):
        try:
            seen.append(bytes(target.pread(4, 0)))
        except nbd.Error:
            break  # To be cut off is no wrong answer.
        time.sleep(0.5)
said = "none was taken" if CONTROL else "".join(snapshot.communicate()).strip()
finish(b"old!" in seen, f"the source's write of b'new!' was acknowledged, and the target then read {seen} (snapshot: {said})")
