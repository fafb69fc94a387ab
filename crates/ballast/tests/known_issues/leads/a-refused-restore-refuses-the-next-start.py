#!/usr/bin/python3
"""`virsh restore` is given for a domain that is running, and libvirt refuses it. Later the domain is stopped, and is started afresh.

That start should succeed. With `control`, no restore is refused.
"""

from rig import CONTROL, DIR, Cluster, verdict, words_of
from virt import NBD, hypervisors, write

cluster = Cluster(1)
cluster.run("volume", "create", "vm1", "--size", "64M")
(host,) = hypervisors(cluster, 1)
host.boot(NBD).run(write("one"))
host.run(f"save vm1 {DIR}/image"), host.run(f"restore {DIR}/image")
assert CONTROL or host.virsh(f"restore {DIR}/image").returncode
host.console().run(write("two"))
host.run("destroy vm1")
started = host.create(NBD)
verdict(started.returncode, f"the start exited {started.returncode}: {words_of(started).rpartition('error: ')[2]}")
