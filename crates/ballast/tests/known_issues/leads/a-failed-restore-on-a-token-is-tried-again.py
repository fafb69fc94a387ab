#!/usr/bin/python3
"""A domain on an operator's attachment is saved. A restore fails in QEMU, and is tried again.

That should succeed, and a third restore of the image should be refused, however often it is tried.
"""

from rig import DIR, Cluster, verdict
from virt import VHOST, disk, hypervisors, write

cluster = Cluster(1)
cluster.run("volume", "create", "vm1", "--size", "8M")
[host] = hypervisors(cluster, 1)
host.boot(disk(VHOST, cluster.run("volume", "attach", "vm1", "--holder", "own"))).run(write("old"))
host.run(f"save vm1 {DIR}/image")
(DIR / "initrd").rename(DIR / "away")
(DIR / "initrd").mkdir()
outcomes = [host.virsh(f"restore {DIR}/image").returncode]
(DIR / "initrd").rmdir()
(DIR / "away").rename(DIR / "initrd")
outcomes.append(host.virsh(f"restore {DIR}/image").returncode)
host.virsh("destroy vm1")
outcomes += [host.virsh(f"restore {DIR}/image").returncode for _ in range(2)]
verdict(outcomes != [1, 0, 1, 1], f"the restores ended with {outcomes}")
