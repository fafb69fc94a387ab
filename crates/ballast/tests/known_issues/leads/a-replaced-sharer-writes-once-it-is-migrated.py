#!/usr/bin/python3
"""Under libvirt and the hook, a domain's gateway stops, and its successor elsewhere writes their shared volume. The old domain is refused,
and is then migrated. libvirt.md says that its writes wait on the target for ever.

With `control`, the volume is private.
"""

import signal

from rig import CONTROL, Cluster, peek, say, sleep, verdict, words_of
from virt import VHOST, disk, hypervisors, write

cluster = Cluster(3)
cluster.run("volume", "create", "vm1", "--size", "64M", *["--shared"] * (not CONTROL))
home, second, third = hypervisors(cluster, 3)
own = disk(VHOST, "vm1")
old = home.boot(own)
old.run(write("old"))
cluster.stop("gateway-0", number=signal.SIGTERM)
second.boot(own).run(write("successor"))
cluster.start("gateway-0")
assert not old.attempt(write("stale"), 5), "the old domain was not refused"
say("the migration said:", words_of(home.migrate(third, own)))
sleep(5)
found = peek(cluster.unix("vm1", 1))
verdict(found != "successor", f"the successor's block reads {found!r}")
