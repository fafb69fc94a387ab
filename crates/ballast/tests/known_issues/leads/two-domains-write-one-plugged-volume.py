#!/usr/bin/python3
"""Under libvirt and the hook, a private volume is plugged into two running domains of one hypervisor. Only the first should write it.

With `control`, the first domain has had the volume from its start.
"""

from pathlib import Path

from rig import CONTROL, DIR, Cluster, peek, verdict
from virt import NBD, disk, hypervisors, write

cluster = Cluster(1)
[cluster.run("volume", "create", it, "--size", "64M") for it in ("vm1", "vm2", "data")]
(host,) = hypervisors(cluster, 1)
data = disk(NBD, "data", "vdb")
first, second = host.boot(disk(NBD, "vm1"), *[data] * CONTROL), host.boot(disk(NBD, "vm2"), number=2)
Path("disk.xml").write_text(data.replace("/run/ballast", str(host.dir)))
for name in ("vm1", "vm2")[CONTROL:]:
    host.run(f"attach-device {name} {DIR}/disk.xml")
[it.run("until [ -b /dev/vdb ]; do sleep 1; done") for it in (first, second)]
first.run(write("first", "vdb"))
second.attempt(write("second", "vdb"), 5)
found = peek(cluster.unix("data"))
verdict(found != "first", f"the first domain's block reads {found!r}")
