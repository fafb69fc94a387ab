#!/usr/bin/python3
"""Two domains on one hypervisor share a volume over NBD. Their gateway restarts. One of them reconnects, migrates and writes, while
the other is idle. Then that one writes, and is resumed as libvirt.md says.

It should be served, since nothing has replaced it. With `control`, its neighbour does not migrate.
"""

from rig import CONTROL, Cluster, call, until, verdict
from virt import NBD, disk, hypervisors, write

cluster = Cluster(2)
cluster.run("volume", "create", "data", "--size", "8M", "--shared")
first, second = hypervisors(cluster, 2)
shared = disk(NBD, "data")
guests = {it: first.boot(shared, number=it) for it in (1, 2)}


def write_again(number):
    guests[number].attempt(write("again"), 0)
    assert until(lambda: first.run(f"domstate vm{number}") == "paused", 30)
    first.run(f"resume vm{number}")
    return guests[number].status(15)


for guest in guests.values():
    guest.run(write("before"))
cluster.stop("gateway-0"), cluster.start("gateway-0")
assert until(lambda: call("nbdinfo", "--size", cluster.unix("data")).returncode == 0, 30)
assert write_again(2)
if not CONTROL:
    first.migrate(second, shared, number=2).check_returncode()
    second.console(2).run(write("moved"))
answer = write_again(1)
verdict(not answer, f"the idle domain's write {'has ended' if answer else 'waits'}, and the domain is {first.run('domstate vm1')}")
