#!/usr/bin/python3
"""Under libvirt and the hook, a domain starts while its volume is shared. The volume is then unshared, and the domain is migrated.
With `replug` the volume is private. It is unplugged, released as libvirt.md says, and plugged in again before the migration.

The guest should write on its target with no command. With `control`, the volume is private throughout and stays plugged in.
"""

import sys
from pathlib import Path

from rig import CONTROL, DIR, Cluster, patiently, say, until, verdict
from virt import NBD, disk, hypervisors, write

replugs, unshares = "replug" in sys.argv and not CONTROL, "replug" not in sys.argv and not CONTROL
cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "--size", "64M", *(["--shared"] if unshares else []))
source, target = hypervisors(cluster, 2)
own = disk(NBD, "vm1", more="<address type='pci' domain='0' bus='0' slot='8' function='0'/>")
guest = source.boot(own)
guest.run(write("first"))
if unshares:
    say(cluster.run("volume", "unshare", "vm1"))
if replugs:
    patiently(lambda: source.run("detach-disk vm1 vda"))
    assert until(lambda: "vda" not in source.run("domblklist vm1"), 20)
    cluster.run("volume", "detach", "vm1", "--holder", source.run("domuuid vm1"))
    cluster.run("volume", "forget-guests", "vm1")
    Path("disk.xml").write_text(own.replace("/run/ballast", str(source.dir)))
    source.run(f"attach-device vm1 {DIR}/disk.xml")
    guest.run("until [ -b /dev/vda ]; do sleep 1; done")
guest.run(write("before"))
source.migrate(target, own).check_returncode()
answer = target.console().attempt(write("after"), 15)
verdict(not answer or answer[1] != 0, f"the guest's write {'still waits' if not answer else 'has ended'}: {cluster.attachments('vm1')}")
