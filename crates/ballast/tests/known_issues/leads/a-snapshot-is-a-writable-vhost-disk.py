#!/usr/bin/python3
"""A guest is given a snapshot over vhost-user-blk, and a program writes to it through the page cache.

The disk should be read-only, so that the program gets an error. With `control`, the guest is given the volume, and the write should last.
"""

from rig import CONTROL, Cluster, peek, verdict
from virt import VHOST, disk, hypervisors

cluster = Cluster(1)
cluster.run("volume", "create", "vm1", "--size", "64M"), cluster.run("snapshot", "create", "vm1@base")
(host,), name = hypervisors(cluster, 1), "vm1" if CONTROL else "vm1@base"
guest = host.boot(disk(VHOST, name))
is_read_only, status = guest.run("cat /sys/block/vda/ro"), guest.attempt("(echo new >/dev/vda) && sync")[1]
found = peek(cluster.unix(name))
verdict(
    status == 0 and found != "new",
    f"the guest's read-only flag is {is_read_only}, its write and sync exited {status}, and the block holds {found!r}",
)
