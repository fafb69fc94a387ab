#!/usr/bin/python3
"""A domain's disk has the name that `volume attach` prints, as libvirt.md allows. The domain is saved and restored, writes, and is
destroyed. Then the same image is restored again.

That should be refused. With `control`, the disk has the bare name.
"""

from rig import CONTROL, DIR, Cluster, verdict
from virt import VHOST, disk, hypervisors, write

cluster = Cluster(1)
cluster.run("volume", "create", "vm1", "--size", "8M")
[host] = hypervisors(cluster, 1)
host.boot(disk(VHOST, "vm1" if CONTROL else cluster.run("volume", "attach", "vm1", "--holder", "own")))
host.run(f"save vm1 {DIR}/image")
host.run(f"restore {DIR}/image")
host.console().run(write("newer"))
host.run("destroy vm1")
is_restored = host.virsh(f"restore {DIR}/image").returncode == 0
verdict(is_restored, f"the outdated image was {'restored' if is_restored else 'refused'}")
