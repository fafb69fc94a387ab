#!/usr/bin/python3
"""Under libvirt and the hook, two domains of one hypervisor have one private volume as a read-only disk. One migrates away.
The other is then stopped and started where it was, which should succeed.

With `control`, there is no migration.
"""

from rig import CONTROL, Cluster, sleep, verdict, words_of
from virt import NBD, disk, hypervisors

cluster = Cluster(2)
cluster.run("volume", "create", "tools", "--size", "64M")
home, elsewhere = hypervisors(cluster, 2)
tools = disk(NBD, "tools", more="<readonly/>")
[home.create(tools, number=it).check_returncode() for it in (1, 2)]
if not CONTROL:
    home.migrate(elsewhere, tools).check_returncode()
home.run("destroy vm2")
sleep(1)
done = home.create(tools, number=2)
verdict(done.returncode != 0, f"the neighbour's start ended with {done.returncode} {words_of(done)[-90:]}")
