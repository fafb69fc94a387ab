#!/usr/bin/python3
"""A domain on a shared volume loses its gateway, and is started afresh on another hypervisor, where it writes. The old instance is
then saved and restored, as when its hypervisor reboots. That must be refused. With `control`, the volume is private."""

import signal

from rig import CONTROL, DIR, Cluster, peek, say, sleep, until, verdict, words_of
from virt import VHOST, disk, hypervisors, write

cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "--size", "64M")
if not CONTROL:
    cluster.run("volume", "share", "vm1")
first, second = hypervisors(cluster, 2)
first.boot(disk(VHOST, "vm1")).run(write("old"))
cluster.stop("gateway-0", number=signal.SIGTERM), sleep(8)
second.boot(disk(VHOST, "vm1")).run(write("new"))
cluster.start("gateway-0"), sleep(5)
if not until(lambda: first.virsh(f"save vm1 {DIR}/image").returncode == 0, 5):
    verdict(False, "the old instance could not be saved")
done = first.virsh(f"restore {DIR}/image")
if done.returncode:
    verdict(False, "the restore was refused: " + words_of(done)[-170:])
say("the old guest's write:", first.console().attempt(write("stale"), 20))
found = until(lambda: peek(cluster.uri("vm1", 1)), 5)
verdict(found != "new", f"the replaced instance was restored, and its successor's block holds {found!r}")
