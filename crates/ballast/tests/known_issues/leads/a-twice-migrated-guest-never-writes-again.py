#!/usr/bin/python3
"""A guest is migrated twice by hand, and does not write this disk meanwhile. Both earlier holders are detached, oldest first. Then the
guest writes.
With `trim`, each earlier QEMU is ended before its detach, and the guest's first request is a trim.

Its attachment is the only one left, so the write should be answered. With `control`, the first holder is detached before the second
migration begins.
"""

import sys

from rig import CONTROL, Cluster, Later, block, connect, sleep, verdict

cluster = Cluster(3)
cluster.run("volume", "create", "vm1", "--size", "1M")


def start(host, *options):
    return connect(cluster.uri(cluster.run("volume", "attach", "vm1", "--holder", f"vm1@host{host}", *options), host))


def end(host):
    if "trim" in sys.argv:
        sides[host].shutdown()
    cluster.run("volume", "detach", "vm1", "--holder", f"vm1@host{host}"), sleep(0.5)


sides = [start(0)]
sides[0].pwrite(block("one"), 0)
sides.append(start(1, "--migrating"))
CONTROL and end(0)
sides.append(start(2, "--migrating"))
CONTROL or end(0)
end(1)
outcome = Later(lambda: (sides[2].trim(4096, 0) if "trim" in sys.argv else sides[2].pwrite(block("two"), 0)) or "answered").wait(30)
verdict(
    outcome != "answered",
    f"the write: {outcome or 'waits after 30 s'}; the attachments are {cluster.attachments('vm1')}, and status says "
    f"{cluster.run('status').splitlines()[0]!r}",
)
