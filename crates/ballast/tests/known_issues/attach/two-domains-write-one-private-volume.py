#!/usr/bin/python3
"""A domain is started while its volume is shared, and the volume is then unshared. A second domain with that volume is started beside it.

The hook should refuse the second. With `control`, the volume is private from the start.
"""

from rig import CONTROL, Cluster, verdict, words_of
from virt import VHOST, hypervisors, write

cluster = Cluster(1)
cluster.run("volume", "create", "vm1", "--size", "64M", *([] if CONTROL else ["--shared"]))
(host,) = hypervisors(cluster, 1)
first = host.boot(VHOST)
first.run(write("one"))
cluster.run("volume", "unshare", "vm1")
started = host.create(VHOST, number=2)
if started.returncode != 0:
    verdict(False, "the second domain was refused: " + words_of(started).rpartition("error: ")[2])
second = host.console(2)
host.run("resume vm2")
assert second.status(90)
second.run(write("two"))
wrote = first.attempt(write("three"), 20)
found = second.run("dd if=/dev/vda bs=4k count=1 iflag=direct status=none | head -c 5")
verdict(
    True,
    f"the second domain started and wrote 'two'. The first one's next write {'ended' if wrote else 'hung'}, and the second now "
    f"reads {found!r}",
)
