#!/usr/bin/python3 -B
"""A domain is saved under release 0.2. After the step its volume is written, and then `virsh start` resumes the image.
The hook must refuse that.

The writer is a client of the bare name. With `elsewhere` it is the same domain, which has been booted on a second
hypervisor and runs through the step. With `control`, the step comes before the save."""

import signal
import sys
import time

from rig import BALLAST, BLOCK, CONTROL, DIR, OLD_BALLAST, until, verdict
from units import Cluster
from virt import Hypervisor, install, prepare

is_elsewhere = "elsewhere" in sys.argv
cluster = Cluster(gateways=2, program=OLD_BALLAST)
prepare(str(DIR), OLD_BALLAST)
cluster.run("volume", "create", "vm1", "--size", "64M")
host, other = Hypervisor(cluster, 0), Hypervisor(cluster, 1)


def take_the_step():
    install(BALLAST)
    cluster.end(signal.SIGTERM, *cluster.all)
    cluster.program = BALLAST
    cluster.start(*cluster.all)
    assert until(cluster.is_clean, 60)
    assert "unfinished" in sys.argv or until(lambda: cluster.attempt("upgrade", "finish", "--yes").returncode == 0)


guest = host.boot()
if CONTROL:
    take_the_step()
assert guest.write("before") == 0
host.must("managedsave vm1")
successor = is_elsewhere and other.boot()
if not CONTROL:
    take_the_step()

if successor:
    assert successor.write("newer") == 0
    other.must("destroy vm1")
else:
    client = cluster.open("vm1")
    client.write(0, b"newer".ljust(BLOCK, b"\0")), client.leave()
time.sleep(1)

status, said = host.virsh("start vm1")
if status:
    verdict(False, "the restore was refused: " + " ".join(said.split())[-160:])
host.console().write("stale", seconds=30)
host.must("destroy vm1")
block = cluster.open("vm1").read(0, BLOCK).rstrip(b"\0")
verdict(block != b"newer", f"the old image was resumed though its volume had been written since the step, and the block now reads {block}")
