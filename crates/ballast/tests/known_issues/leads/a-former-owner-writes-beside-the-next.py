#!/usr/bin/python3
"""A domain that was started with a private volume has it unplugged and detached, as libvirt.md says. A second domain is started with
that volume, on the same hypervisor, and writes it. It is then plugged into the first again.

The first should only read. With `control`, it has never had the volume. With `vhost`, that is on vhost-user-blk.
With `tcp`, the second reaches it over TCP.
"""

import re
import sys
from pathlib import Path

from rig import CONTROL, DIR, Cluster, verdict
from virt import NBD, VHOST, disk, hypervisors, write

cluster = Cluster(1)
cluster.run("volume", "create", "vm1", "vm2", "data", "--size", "64M")
(host,) = hypervisors(cluster, 1)
data = disk(VHOST if "vhost" in sys.argv else NBD, "data", "vdb")
former = host.boot(disk(NBD, "vm1"), *[data] * (not CONTROL))
if not CONTROL:
    host.run("detach-disk vm1 vdb")
    former.run("while [ -b /dev/vdb ]; do sleep 1; done; sleep 1")
    cluster.run("volume", "detach", "data", "--holder", host.run("domuuid vm1"))
    cluster.run("volume", "forget-guests", "data")
address, port = cluster.all["gateway-0"]["nbd"].removeprefix("nbd://").split(":")
on_tcp = re.sub("<host [^>]*>", f"<host name='{address}' port='{port}'/>", data)
owner = host.boot(disk(NBD, "vm2"), on_tcp if "tcp" in sys.argv else data, number=2)
owner.run(write("owner", "vdb"))
Path("disk.xml").write_text(data.replace("/run/ballast", str(host.dir)))
host.run(f"attach-device vm1 {DIR}/disk.xml")
former.run("until [ -b /dev/vdb ]; do sleep 1; done")
former.attempt(write("former", "vdb"), 5)
found = owner.run("dd if=/dev/vdb bs=4k count=1 iflag=direct status=none | head -1")
verdict(found != "owner", f"the second domain's block reads {found!r}")
