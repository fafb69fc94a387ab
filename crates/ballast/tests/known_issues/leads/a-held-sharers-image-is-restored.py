#!/usr/bin/python3
"""A domain that shares a volume is replaced by a second start, and its writes wait. The monitors are restored from a backup that is
older than that start. The successor writes and is shut down, and the replaced VM is saved, as a hypervisor's shutdown does.

Its image should be refused. With `control`, the backup is newer. With `successor`, that one is saved, and its image should be restored.
"""

import sys

from rig import CONTROL, DIR, Cluster, peek, until, verdict, words_of
from virt import VHOST, disk, hypervisors, write

cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "--size", "8M", "--shared")
first, second = hypervisors(cluster, 2)
own = disk(VHOST, "vm1")
old = first.boot(own)
old.run(write("old"))
CONTROL or cluster.run("monitor", "backup", "backup")
new = second.boot(own)
CONTROL and cluster.run("monitor", "backup", "backup")
cluster.restore("backup").check_returncode()
cluster.start(*cluster.all)
assert until(cluster.is_clean, 60, 0.5)
new.run(write("successor"))
if "successor" in sys.argv:
    first.run("destroy vm1")
    second.run(f"save vm1 {DIR}/image")
    done = second.virsh(f"restore {DIR}/image")
    verdict(done.returncode != 0, f"the successor's image was {f'refused: {words_of(done)}' if done.returncode else 'restored'}")
second.run("destroy vm1")
first.run(f"save vm1 {DIR}/image")
if first.virsh(f"restore {DIR}/image").returncode:
    verdict(False, "the replaced VM's image was refused")
first.console().attempt(write("stale"), 10)
verdict(True, f"the replaced VM's image was restored, and its successor's block reads {peek(cluster.unix('vm1'))!r}")
