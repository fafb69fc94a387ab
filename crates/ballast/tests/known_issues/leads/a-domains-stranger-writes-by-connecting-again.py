#!/usr/bin/python3
"""Under libvirt and the hook, a domain has another's private volume plugged in. It may only read, and its write is refused.
The owner goes on writing, and is then stopped. The other domain is resumed, and its QEMU connects again and repeats that write.

With `control`, the owner's attachment is an operator's.
"""

from pathlib import Path

from rig import CONTROL, DIR, Cluster, peek, say, sleep, until, verdict
from virt import NBD, disk, hypervisors, write

cluster = Cluster(1)
[cluster.run("volume", "create", it, "--size", "64M") for it in ("vm1", "vm2")]
(host,) = hypervisors(cluster, 1)
owner = host.boot(disk(NBD, cluster.run("volume", "attach", "vm1", "--holder", "owner") if CONTROL else "vm1"))
other = host.boot(disk(NBD, "vm2"), number=2)
owner.run(write("first"))
Path("disk.xml").write_text(disk(NBD, "vm1", "vdb").replace("/run/ballast", str(host.dir)))
host.run(f"attach-device vm2 {DIR}/disk.xml")
other.run("until [ -b /dev/vdb ]; do sleep 1; done")
other.attempt(write("stale", "vdb"), 1)
assert until(lambda: host.run("domstate vm2") == "paused", 20), "the write was not refused"
owner.run(write("last"))
host.run("destroy vm1")
if CONTROL:
    cluster.run("volume", "detach", "vm1", "--holder", "owner")
for _ in range(3):
    host.virsh("resume vm2"), sleep(2)
    say("the other domain is", host.run("domstate vm2"))
found = peek(cluster.unix("vm1"))
verdict(found != "last", f"the owner's last block reads {found!r}")
