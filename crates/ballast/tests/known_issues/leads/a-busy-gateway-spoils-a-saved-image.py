#!/usr/bin/python3
"""A domain with a shared disk is saved while another starts on its hypervisor, and takes a volume from a gateway that has died.

Its own gateway and the monitors are well, and nothing is written, so it should be restored. With `control` the save comes after
that start. With `reload` there is no start, and the gateway is reloaded at some moment of each of 25 saves.
"""

import signal
import sys

from rig import CONTROL, Cluster, Later, connect, now, sleep, verdict, words_of
from virt import NBD, disk, hypervisors


def check(when):
    sleep(2)
    if (done := host.virsh(f"restore {image}")).returncode:
        verdict(True, f"the latest image was refused {when}: {words_of(done).rpartition('Ballast disk: ')[2]}")


cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "--size", "8M", "--shared")
cluster.run("volume", "create", "vm2", "--size", "8M")
(host,) = hypervisors(cluster, 1)
host.create(disk(NBD, "vm1", more="<shareable/>")).check_returncode()
image = host.dir / "image"
if "reload" in sys.argv:
    took = 0.5
    for turn in range(25):
        began, reload = now(), Later(lambda it=took * (1 - turn / 50): (sleep(it), cluster.send("gateway-0", signal.SIGUSR2)))
        host.run(f"save vm1 {image}")
        took = now() - began
        reload.wait()
        check(f"after reload {turn + 1}")
else:
    client = connect(cluster.unix("vm2", 1))
    cluster.stop("gateway-1")
    start = Later(lambda: host.create(disk(NBD, "vm2"), number=2))
    start.wait(None if CONTROL else 0.5)
    host.run(f"save vm1 {image}")
    start.wait().check_returncode()
    check("after its neighbour's start")
verdict(False, "the latest image was restored")
