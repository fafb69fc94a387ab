#!/usr/bin/python3
"""A domain on an operator's attachment is replaced by `volume attach --force`, and its successor writes. The replaced VM is then
saved, and its image is restored onto the successor's attachment.

That should be refused. With `control`, it is saved before it is replaced.
"""

from rig import CONTROL, DIR, Cluster, verdict
from virt import VHOST, disk, hypervisors, write

cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "--size", "8M")
first, second = hypervisors(cluster, 2)
first.boot(disk(VHOST, cluster.run("volume", "attach", "vm1", "--holder", "old"))).run(write("old"))
CONTROL and first.run(f"save vm1 {DIR}/image")
new = disk(VHOST, cluster.run("volume", "attach", "vm1", "--holder", "new", "--force"))
second.boot(new).run(write("new"))
second.run("destroy vm1")
CONTROL or first.run(f"save vm1 {DIR}/image")
is_restored = second.virsh(f"restore {DIR}/image --xml {second.xml(new)}").returncode == 0
is_restored and second.console().run(write("stale"))
verdict(is_restored, f"the outdated image was {'restored, and has written' if is_restored else 'refused'}")
