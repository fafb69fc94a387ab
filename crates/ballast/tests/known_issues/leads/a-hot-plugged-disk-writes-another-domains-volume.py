#!/usr/bin/python3
"""One domain has a private volume attached. By mistake it is given to a second domain of that hypervisor with `virsh attach-device`.

The second should not be able to write it. With `control`, the first domain's attachment is an operator's. With `vhost`, the disks are
vhost-user-blk.
"""

import sys

import newer  # noqa: F401
from rig import CONTROL, DIR, Cluster, say, verdict, words_of
from virt import NBD, VHOST, disk, hypervisors, write

KIND = VHOST if "vhost" in sys.argv else NBD
cluster = Cluster(1)
cluster.run("volume", "create", "vm1", "--size", "64M")
(host,) = hypervisors(cluster, 1)
owner = host.boot(disk(KIND, cluster.run("volume", "attach", "vm1", "--holder", "owner") if CONTROL else "vm1"))
owner.run(write("owner"))
other = host.boot(number=2)
cluster.attempt("vhost", "add", "vm1", "--dir", cluster.all["gateway-0"]["vhost"])
(DIR / "disk.xml").write_text(KIND.replace("/run/ballast", str(host.dir)))
plugged = host.virsh(f"attach-device vm2 {DIR}/disk.xml")
say("attach-device:", plugged.returncode, words_of(plugged), cluster.attachments("vm1"))
if plugged.returncode == 0:
    other.attempt(f"until [ -b /dev/vda ]; do sleep 0.1; done; {write('other')}", 20)
found = owner.run("dd if=/dev/vda bs=4k count=1 iflag=direct status=none | head -c 5")
verdict(found != "owner", f"the domain that has the volume's only attachment wrote 'owner', and reads {found!r}")
