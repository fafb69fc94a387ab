#!/usr/bin/python3 -B
"""`snapshot rollback` is refused, and is then carried out all the same.

Two nodes of three are paused and the volume's gateway is restarted, so the rollback waits for 6.5 s and is
refused. The nodes wake as soon as the command has ended. With `control` they wake 8 s later.
With `late`, one monitor is also paused for the first 5 s of the command, and the nodes wake 3 s after its end."""

import signal
import sys
import time

from rig import CONTROL, Cluster, finish, isolate, wait_for

IS_LATE = "late" in sys.argv
cluster = Cluster(f"{isolate()}/c", gateways=2)
nodes = ["node-1", "node-2"]


def attempt(name):
    cluster.do("volume", "create", name, "--size", "8M")
    cluster.write(name, 0, b"monday")
    cluster.do("snapshot", "create", f"{name}@monday")
    (guest := cluster.open(name)).pwrite(b"friday", 0)
    follower = [it["name"] for it in cluster.get("status")["monitors"] if it["state"] == "follower"][-1]
    [cluster.signal(it, signal.SIGSTOP) for it in nodes]
    time.sleep(2)
    cluster.kill("gateway-0"), cluster.start("gateway-0")
    del guest
    time.sleep(6)
    IS_LATE and cluster.signal(follower, signal.SIGSTOP)
    rollback = cluster.begin("snapshot", "rollback", f"{name}@monday", "--yes")
    IS_LATE and (time.sleep(5), cluster.signal(follower, signal.SIGCONT))
    said = "".join(rollback.communicate()).strip()
    time.sleep(8 if CONTROL else 3 if IS_LATE else 0)
    [cluster.signal(it, signal.SIGCONT) for it in nodes]
    time.sleep(5)
    cluster.do("volume", "forget-guests", name)
    found = cluster.read(name, 0, 6, 1)
    # "No quorum" leaves the outcome open, and so is no refusal.
    is_refused = rollback.returncode != 0 and "no quorum" not in said and "may " not in said
    return (
        is_refused and found != b"friday",
        f"the rollback exited {rollback.returncode} ({said}), and the volume, last written b'friday', reads {found}",
    )


for number in range(1 if CONTROL else 4):
    is_broken, what = attempt(f"vm-{number}")
    if is_broken:
        break
    wait_for(lambda: (groups := cluster.get("status")["groups"])["clean"] == groups["total"], 15, 0.5)
finish(is_broken, what)
