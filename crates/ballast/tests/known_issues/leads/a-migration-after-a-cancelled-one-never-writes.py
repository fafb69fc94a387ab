#!/usr/bin/python3
"""Under libvirt and the hook, a migration is cancelled. It is then tried again, peer to peer, and succeeds.

The guest should write on its target with no command. With `control`, there is no first attempt.
"""

import sys

from rig import CONTROL, Cluster, Later, say, until, verdict, words_of
from virt import NBD, VHOST, disk, hypervisors, write

cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "--size", "64M")
source, target = hypervisors(cluster, 2)
own = disk(VHOST if "vhost" in sys.argv else NBD, "vm1")
source.boot(own).run(write("before"))
if not CONTROL:
    first = Later(lambda: source.migrate(target, own, options="--bandwidth 1"))
    assert until(lambda: "Data processed" in source.run("domjobinfo vm1"), 30)
    source.run("domjobabort vm1")
    say(words_of(first.wait()))
source.migrate(target, own, options="--p2p --bandwidth 1000").check_returncode()
answer = target.console().attempt(write("after"), 15)
verdict(not answer or answer[1] != 0, f"the guest's write {'still waits' if not answer else 'has ended'}: {cluster.attachments('vm1')}")
