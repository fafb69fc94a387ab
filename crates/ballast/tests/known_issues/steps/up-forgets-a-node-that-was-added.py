#!/usr/bin/python3 -B
"""Two disks of three have died, so `ballast up` waits. `node add` gives the survivor its second copy, the cluster serves,
and a guest writes. After a restart `up` must bring the same cluster back.

With `control`, only one disk has died, and the node is added once `up` has announced the cluster."""

import os
import signal
import subprocess
import time

from rig import BALLAST, BLOCK, CONTROL, MIB, until, verdict
from units import Cluster

cluster = Cluster(size="512M")
folder = cluster.dir
cluster.run("volume", "create", "vm", "--size", "64M")


def is_announced(seconds):
    return until(lambda: os.path.exists(f"{folder}/cluster.json"), seconds)


def up():
    return subprocess.Popen([BALLAST, "up", "--dir", folder], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


for node in ["node-2"] if CONTROL else ["node-2", "node-1"]:
    cluster.end(signal.SIGKILL, node)
    open(cluster.all[node]["disk"], "wb").write(b"dead" * MIB)
    time.sleep(2)
cluster.end(signal.SIGINT, *cluster.all)

running = up()
assert until(cluster.status, 60) and (not CONTROL or is_announced(60))
added = cluster.attempt("node", "add")
print("node add:", added.returncode, (added.stdout + added.stderr).strip())
if not is_announced(60):
    verdict(added.returncode == 0, "the cluster did not serve after `node add`")
guest = cluster.open("vm")
guest.write(0, b"x" * BLOCK), guest.leave()
holders = cluster.run("volume", "locate", "vm", "0")
running.terminate(), running.wait()

# Whatever `up` has left running ends too, as at a logout.
for pid in filter(str.isdigit, os.listdir("/proc")):
    if f"{folder}/config" in open(f"/proc/{pid}/cmdline").read():
        print("up has left this running:", open(f"/proc/{pid}/cmdline").read().split("/")[-1].strip("\0"))
        os.kill(int(pid), signal.SIGINT)
time.sleep(1)
running = up()
if not is_announced(45):
    verdict(True, f"45 s after a restart the cluster does not serve, and `start` says: {cluster.attempt('start', 'node-3').stderr.strip()}")
verdict(cluster.open("vm").read(0, BLOCK) != b"x" * BLOCK, "the cluster came back with the node that was added")
