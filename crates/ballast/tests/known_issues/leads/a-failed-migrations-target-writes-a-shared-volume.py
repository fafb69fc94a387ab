#!/usr/bin/python3
"""Under libvirt and the hook, virsh's connection to a migration's target breaks as the target answers the last step. libvirt says that the
migration has failed, and resumes the source, but the target runs too. The volume is shared.

Only the source should write it. With `control`, the volume is private. With `neighbour`, a client has it open on the target's gateway.
"""

import select
import socket
import struct
import sys

from rig import CONTROL, DIR, Cluster, Later, connect, sleep, verdict
from virt import NBD, disk, hypervisors, write

FINISH = 306  # REMOTE_PROC_DOMAIN_MIGRATE_FINISH3_PARAMS
cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "--size", "64M", *["--shared"] * (not CONTROL))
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


own = disk(NBD, "vm1")
source = here.boot(own)
neighbour = "neighbour" in sys.argv and connect(cluster.unix("vm1", 1))
listener = socket.create_server(str(DIR / "proxy"), family=socket.AF_UNIX)
cut = Later(lambda: proxy(listener))
direct, there.uri = there.uri, f"qemu+unix:///session?socket={DIR}/proxy"
assert here.migrate(there, own).returncode != 0 and cut.wait(5) == "cut"
source.run(write("source"))
there.console().attempt(write("target"), 10)
connect(cluster.unix("vm1")).shutdown()
if neighbour:
    rewrite = Later(lambda: neighbour.pwrite(neighbour.pread(4096, 0), 0) or "done")
    assert rewrite.wait(60) == "done", "the neighbour waits for the target"
there.uri = direct
there.run("destroy vm1"), sleep(2)
found = source.run("dd if=/dev/vda bs=4k count=1 iflag=direct status=none | head -n 1")
verdict(found != "source", f"the migration failed, and the source's block reads {found!r}")
