#!/usr/bin/python3
"""A domain has a shared volume by an operator's attachment, with <shareable/>. It is saved and restored, writes, and is saved again.

Its first image should then be refused. With `control` the disk has the bare name. With `overlay` the volume is private, and
backs a local image, which takes the write.
"""

import sys

from rig import CONTROL, Cluster, verdict
from virt import NBD, disk, hypervisors, write

cluster, is_backing = Cluster(1), "overlay" in sys.argv
cluster.run("volume", "create", "vm1", "--size", "8M", *["--shared"] * (not is_backing))
(host,) = hypervisors(cluster, 1)
name = "vm1" if CONTROL or is_backing else cluster.run("volume", "attach", "vm1", "--holder", "vm1@h0")
host.boot(disk(NBD, name, more="" if is_backing else "<shareable/>")).run(write("first"))
if is_backing:
    host.run(f"snapshot-create-as vm1 --disk-only --no-metadata --diskspec vda,file={host.dir}/overlay.qcow2")
host.run(f"save vm1 {host.dir}/old")
host.run(f"restore {host.dir}/old")
host.console().run(write("second"))
host.run(f"save vm1 {host.dir}/latest")
if host.virsh(f"restore {host.dir}/old").returncode:
    host.run(f"restore {host.dir}/latest")
    verdict(False, "the old image was refused, and the latest was restored")
seen = host.console().run("dd if=/dev/vda bs=4k count=1 iflag=direct status=none | head -n 1")
verdict(True, f"the old image was restored. Its guest last wrote 'first', and reads {seen!r}")
