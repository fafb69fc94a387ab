#!/usr/bin/python3
"""Two domains on one hypervisor have disks of their own, and read one more volume through <readonly/> disks. The hypervisor is emptied.

Both should migrate. With `control`, each has a read-only volume of its own.
"""

from rig import CONTROL, Cluster, say, verdict, words_of
from virt import NBD, disk, hypervisors

cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "vm2", "tools", "tools2", "--size", "64M")
here, there = hypervisors(cluster, 2)


def disks(it):
    return (disk(NBD, f"vm{it}"), disk(NBD, "tools2" if CONTROL and it == 2 else "tools", "vdb", "<readonly/>"))


for it in 1, 2:
    here.create(*disks(it), number=it).check_returncode()
outcomes = [here.migrate(there, *disks(it), number=it) for it in (1, 2)]
for it, done in zip((1, 2), outcomes, strict=False):
    say(f"vm{it}:", words_of(done).rpartition("error: ")[2] or "migrated")
stuck = sum(it.returncode != 0 for it in outcomes)
verdict(stuck > 0, f"{stuck} of 2 migrations were refused; the read-only volume has {cluster.attachments('tools')}")
