#!/usr/bin/python3
"""A running domain's volume is shared, and a second domain starts with it on the same hypervisor. Then the first domain ends.

The second should write on. With `control`, the volume is shared before the first domain starts.
"""

from rig import CONTROL, Cluster, sleep, verdict
from virt import NBD, disk, hypervisors, write

cluster = Cluster(1)
cluster.run("volume", "create", "vm1", "--size", "64M", *(["--shared"] if CONTROL else []))
(host,) = hypervisors(cluster, 1)
shareable = disk(NBD, "vm1", more="<shareable/>")
host.create(shareable).check_returncode()
cluster.run("volume", "share", "vm1")
second = host.boot(shareable, number=2)
second.run(write("one"))
host.run("destroy vm1")
sleep(1)
wrote = second.attempt(write("two"), 30)
verdict(
    wrote != ("", 0),
    f"the second domain's write {'ended' if wrote else 'had not ended after 30 s'}, and it is {host.run('domstate vm2 --reason')}",
)
