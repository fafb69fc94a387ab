#!/usr/bin/python3
"""A sharing domain is started a second time, on a host whose gateway then dies for good. That instance is destroyed. The monitors are
backed up and restored, and the operator confirms the first instance as `status` advises.

It should write again. With `control`, there is no restore.
"""

from rig import CONTROL, Cluster, patiently, peek, until, verdict, words_of
from virt import VHOST, disk, hypervisors, write

cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "--size", "8M", "--shared")
first, second = hypervisors(cluster, 2)
guest = first.boot(disk(VHOST, "vm1"))
guest.run(write("before"))
second.create(disk(VHOST, "vm1")).check_returncode()
cluster.stop("gateway-1")
second.run("destroy vm1")
if not CONTROL:
    cluster.run("monitor", "backup", "backup")
    cluster.restore("backup").check_returncode()
    cluster.start(*cluster.monitors, *cluster.nodes, "gateway-0")
    assert until(cluster.is_clean, 60, 0.5)
    patiently(lambda: cluster.run("gateway", "declare-lost", "gateway-1", "--yes"))
patiently(lambda: peek(cluster.unix("vm1")))
guest.run("dd if=/dev/vda of=/dev/null bs=4k count=1 iflag=direct")
said = words_of(cluster.attempt("volume", "confirm", "vm1", "--holder", first.run("domuuid vm1")))
answer = guest.attempt(write("after"), 15)
verdict(answer != ("", 0), f"the confirmation said {said!r}, and the write {f'ended with {answer[1]}' if answer else 'waits'}")
