#!/usr/bin/python3
"""A domain is given a shared volume by `virsh attach-device`. A failed migration leaves its target running. The source writes and is
shut down, and the stranded target is saved, as a hypervisor's shutdown does.

Its image should be refused. With `control`, the domain starts with the disk. So it does with $OLD_BALLAST, but before `upgrade finish`.
"""

import os
import select
import signal
import socket
import struct

from rig import BALLAST, CONTROL, DIR, Cluster, Later, patiently, peek, until, verdict
from virt import NBD, disk, hypervisors, write

FINISH = 306  # REMOTE_PROC_DOMAIN_MIGRATE_FINISH3_PARAMS
old = os.environ.get("OLD_BALLAST")
cluster = Cluster(2, program=old or BALLAST)
cluster.run("volume", "create", "vm1", "--size", "8M", "--shared")
if old:
    cluster.stop(*cluster.all, number=signal.SIGTERM)
    cluster.program = BALLAST
    cluster.start(*cluster.all)
    assert until(cluster.is_clean, 60, 0.5)
here, there = hypervisors(cluster, 2)


def proxy(listener):
    near, far = listener.accept()[0], socket.socket(socket.AF_UNIX)
    far.connect(f"{there.dir}/libvirt/libvirt-sock")
    with near, far:
        while True:
            sender = select.select([near, far], [], [])[0][0]
            head = sender.recv(16, socket.MSG_WAITALL)
            length, _, _, procedure = struct.unpack(">4I", head)
            message = head + sender.recv(length - 16, socket.MSG_WAITALL)
            if procedure == FINISH and sender is far:
                return "cut"
            (far if sender is near else near).sendall(message)


own = disk(NBD, "vm1", more="<address type='pci' slot='9'/>")
source = here.boot(*[own] * bool(CONTROL or old))
if old:
    patiently(lambda: cluster.run("upgrade", "finish", "--yes"))
elif not CONTROL:
    (DIR / "disk.xml").write_text(own.replace("/run/ballast", str(here.dir)))
    here.run(f"attach-device vm1 {DIR}/disk.xml")
    source.run("until [ -b /dev/vda ]; do sleep 0.1; done")
source.run(write("before"))
listener = socket.create_server(str(DIR / "proxy"), family=socket.AF_UNIX)
cut = Later(lambda: proxy(listener))
direct, there.uri = there.uri, f"qemu+unix:///session?socket={DIR}/proxy"
assert here.migrate(there, own).returncode != 0 and cut.wait(5) == "cut"
there.uri = direct
source.run(write("source"))
here.run("destroy vm1")
there.run(f"save vm1 {DIR}/image")
if there.virsh(f"restore {DIR}/image").returncode:
    verdict(False, "the stranded target's image was refused")
there.console().attempt(write("target"), 10)
verdict(True, f"the stranded target's image was restored, and the source's block reads {peek(cluster.unix('vm1'))!r}")
