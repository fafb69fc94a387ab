#!/usr/bin/python3 -B
"""A gateway's reload disconnects idle VMs, if a backup tool is reading `ballast:changed:` of a large volume.

The backup has 16 connections to a snapshot with 245,760 scattered changes. With `control` they have the
same snapshot open, but have not asked for that context. Another argument is the number of connections."""

import signal
import sys
import time

import nbd
from rig import CONTROL, GIB, KIB, MIB, Cluster, finish, isolate, wait_for

CONNECTIONS = next((int(it) for it in sys.argv[1:] if it.isdigit()), 16)
SIZE = 30 * GIB
cluster = Cluster(f"{isolate()}/c", size="64G")
cluster.do("volume", "create", "db", "--size", SIZE)
cluster.do("volume", "create", "vm", "--count", 4, "--size", "16M")
db, block = cluster.open("db"), nbd.Buffer.from_bytearray(bytearray(b"x" * 4096))


def many(send, offsets):
    for offset in offsets:
        while db.aio_in_flight() > 128:
            db.poll(-1)
        send(offset)
    while db.aio_in_flight():
        db.poll(-1)


many(lambda at: db.aio_pwrite(block, at, completion=lambda _: 1), range(80 * KIB, SIZE, 4 * MIB))
cluster.do("snapshot", "create", "db@monday")
# Trims stand for the day's writes, since they take no memory here. A diff counts both alike.
many(lambda at: db.aio_trim(4096, at, completion=lambda _: 1), range(0, SIZE, 128 * KIB))
cluster.do("snapshot", "create", "db@tuesday")
db.shutdown()
assert len(cluster.get("snapshot", "diff", "db@monday", "db@tuesday")) == SIZE // (128 * KIB)

backup = [cluster.open("db@tuesday", 0, ["base:allocation" if CONTROL else "ballast:changed:monday"]) for _ in range(CONNECTIONS)]
vms = [cluster.open(f"vm-{it}") for it in range(4)]
[it.pread(512, 0) for it in backup], [it.pwrite(b"v" * 4096, 0) for it in vms]
time.sleep(1)
cluster.signal("gateway-0", signal.SIGUSR2)
assert wait_for(lambda: cluster.log("gateway-0").count("starting version") > 1 or "not reloading" in cluster.log("gateway-0"), 40)
time.sleep(2)


def is_cut(handle):
    try:
        handle.pread(512, 0)
    except nbd.Error:
        return True
    return False


lost_vms, lost_backups = sum(map(is_cut, vms)), sum(map(is_cut, backup))
print(*[line for line in cluster.log("gateway-0").splitlines() if "reload" in line or "starting" in line][1:], sep="\n")
finish(
    lost_vms + lost_backups > 0,
    f"the reload disconnected {lost_vms} of 4 idle VMs, and {lost_backups} of the backup's {CONNECTIONS} idle connections",
)
