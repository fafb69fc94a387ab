#!/usr/bin/python3
"""Under libvirt and the hook, a failed migration leaves its target running, and its write waits. The volume is shared. The monitors
are then restored from a backup that is older than the migration. The target should still not write.

With `control`, the backup is newer. With `private`, the volume is private.
"""

import select
import socket
import struct
import sys

from rig import CONTROL, DIR, Cluster, Later, patiently, peek, until, verdict
from virt import VHOST, disk, hypervisors, write

FINISH = 306  # REMOTE_PROC_DOMAIN_MIGRATE_FINISH3_PARAMS
cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "--size", "64M", *["--shared"] * ("private" not in sys.argv))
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


own = disk(VHOST, "vm1")
source = here.boot(own)
CONTROL or cluster.run("monitor", "backup", "backup")
listener = socket.create_server(str(DIR / "proxy"), family=socket.AF_UNIX)
cut = Later(lambda: proxy(listener))
direct, there.uri = there.uri, f"qemu+unix:///session?socket={DIR}/proxy"
assert here.migrate(there, own).returncode != 0 and cut.wait(5) == "cut"
there.uri = direct
source.run(write("source"))
target = there.console()
assert not target.attempt(write("target"), 3)
CONTROL and cluster.run("monitor", "backup", "backup")
cluster.restore("backup").check_returncode()
cluster.start(*cluster.all)
assert until(cluster.is_clean, 60, 0.5)
answer = target.status(20)
found = patiently(lambda: peek(cluster.unix("vm1", int(bool(answer)))))
verdict(found != "source", f"the migration failed, and the source's block reads {found!r}")
