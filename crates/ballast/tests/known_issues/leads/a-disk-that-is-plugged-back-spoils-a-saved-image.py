#!/usr/bin/python3
"""A domain that was started with a private volume has it unplugged and detached, as libvirt.md says. The volume is plugged in again,
and the domain is saved.

It should be restored. With `control`, it was started without that volume.
"""

from pathlib import Path

from rig import CONTROL, DIR, Cluster, verdict, words_of
from virt import NBD, disk, hypervisors, write

cluster = Cluster(1)
cluster.run("volume", "create", "vm1", "data", "--size", "64M")
(host,) = hypervisors(cluster, 1)
data = disk(NBD, "data", "vdb")
guest = host.boot(disk(NBD, "vm1"), *[data] * (not CONTROL))
if not CONTROL:
    host.run("detach-disk vm1 vdb")
    guest.run("while [ -b /dev/vdb ]; do sleep 1; done; sleep 1")
    cluster.run("volume", "detach", "data", "--holder", host.run("domuuid vm1"))
    cluster.run("volume", "forget-guests", "data")
Path("disk.xml").write_text(data.replace("/run/ballast", str(host.dir)))
host.run(f"attach-device vm1 {DIR}/disk.xml")
guest.run("until [ -b /dev/vdb ]; do sleep 1; done; " + write("back", "vdb"))
host.run(f"save vm1 {host.dir}/image")
if (done := host.virsh(f"restore {host.dir}/image")).returncode:
    verdict(True, f"the latest image was refused: {words_of(done).rpartition('Ballast disk: ')[2]}")
verdict(False, "the latest image was restored")
