#!/usr/bin/python3 -B
"""`snapshot create` blames the monitors' quorum, which is sound, and the snapshot is taken after it has failed.

A write is held up, since the gateway is cut off from the nodes, and three snapshots are ordered together.
With `control` they are ordered one after another."""

import time

import nbd
from rig import CONTROL, MIB, Cluster, finish, isolate

cluster = Cluster(f"{isolate()}/c")
cluster.do("volume", "create", "vm", "--size", "8M")
(guest := cluster.open("vm")).pwrite(b"before", 0)
names, said, took = ["hourly", "daily", "weekly"], {}, 0
with cluster.cut(["gateway-0"], [f"node-{it}" for it in range(3)]):
    guest.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(4096)), MIB)
    guest.poll(500)
    for batch in [[it] for it in names] if CONTROL else [names]:
        began = time.monotonic()
        orders = {name: cluster.begin("snapshot", "create", f"vm@{name}") for name in batch}
        said |= {name: (order.communicate()[1].partition("\n")[0], order.returncode) for name, order in orders.items()}
        took = max(took, time.monotonic() - began)
    assert guest.aio_in_flight(), "the write was not held up"
    assert [it["state"] for it in cluster.get("status")["monitors"]].count("follower") == 2, "the monitors are not well"
    time.sleep(3)
while guest.aio_in_flight():
    guest.poll(-1)
time.sleep(3)
print(*said.items(), sep="\n")
taken = [it["name"] for it in cluster.get("snapshot", "list", "vm") if said[it["name"]][1]]
blamed = [name for name, (text, _) in said.items() if "no quorum" in text]
finish(
    bool(taken or blamed),
    f"{len(blamed)} of 3 commands said that three healthy monitors had no quorum, the slowest took {took:.1f} s, "
    f"and these were taken after their commands had failed: {taken}",
)
