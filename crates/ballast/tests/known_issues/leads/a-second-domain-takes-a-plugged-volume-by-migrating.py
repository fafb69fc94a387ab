#!/usr/bin/python3
"""Under libvirt and the hook, a private volume is plugged into two running domains of one hypervisor. The first writes it, and the
second may only read. The second is then migrated, and writes.

The first should keep the volume. With `control`, it has had that from its start.
"""

from pathlib import Path

from rig import CONTROL, DIR, Cluster, verdict
from virt import NBD, disk, hypervisors, write

cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "vm2", "data", "--size", "64M")
host, other = hypervisors(cluster, 2)
data = disk(NBD, "data", "vdb")
first, second = host.boot(disk(NBD, "vm1"), *[data] * CONTROL), host.boot(disk(NBD, "vm2"), number=2)
Path("disk.xml").write_text(data.replace("/run/ballast", str(host.dir)))
for name in ("vm1", "vm2")[CONTROL:]:
    host.run(f"attach-device {name} {DIR}/disk.xml")
[it.run("until [ -b /dev/vdb ]; do sleep 1; done") for it in (first, second)]
first.run(write("first", "vdb"))
Path("moved.xml").write_text(host.run("dumpxml vm2 --migratable").replace(str(host.dir), str(other.dir)))
migration = host.virsh(f"migrate-setmaxdowntime vm2 2000; migrate --live vm2 {other.uri} tcp://127.0.0.1 --xml {DIR}/moved.xml")
has_written = (second if migration.returncode else other.console(2)).attempt(write("second", "vdb"), 15) == ("", 0)
found = first.attempt("dd if=/dev/vdb bs=4k count=1 iflag=direct status=none | head -1", 15)
verdict(
    has_written or found != ("first", 0),
    f"the second domain's write was {'taken' if has_written else 'kept out'}, and the first is {host.run('domstate vm1 --reason')}",
)
