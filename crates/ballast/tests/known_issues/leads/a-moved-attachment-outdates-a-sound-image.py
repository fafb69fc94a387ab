#!/usr/bin/python3
"""A domain on an operator's attachment is saved. The volume is detached and attached again to move it, and nobody writes it.

The image should restore on the other host. With `control`, the operator runs `volume confirm` first.
"""

from rig import CONTROL, DIR, Cluster, verdict
from virt import VHOST, disk, hypervisors, write

cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "--size", "8M")
first, second = hypervisors(cluster, 2)
first.boot(disk(VHOST, cluster.run("volume", "attach", "vm1", "--holder", "own"))).run(write("old"))
first.run(f"save vm1 {DIR}/image")
cluster.run("volume", "detach", "vm1", "--holder", "own")
new = disk(VHOST, cluster.run("volume", "attach", "vm1", "--holder", "own"))
CONTROL and cluster.run("volume", "confirm", "vm1")
is_refused = second.virsh(f"restore {DIR}/image --xml {second.xml(new)}").returncode != 0
verdict(is_refused, f"the sound image was {'refused' if is_refused else 'restored'}")
