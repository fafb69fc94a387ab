#!/usr/bin/python3
"""mends23-1. The source's gateway dies as a domain with a shared volume moves, and stays down. The source has ended, and the target is
confirmed. The domain then migrates again, and every step succeeds.

The guest should write there. With `control`, `volume forget-guests` comes first.
"""

import select
import socket
import struct

from rig import CONTROL, DIR, Cluster, Later, sleep, verdict
from virt import NBD, disk, hypervisors, write

FINISH = 306  # REMOTE_PROC_DOMAIN_MIGRATE_FINISH3_PARAMS
cluster = Cluster(3)
cluster.run("volume", "create", "vm1", "--size", "64M", "--shared")
here, there, third = hypervisors(cluster, 3)
own = disk(NBD, "vm1")


def proxy(listener, goal, passes):
    near, far = listener.accept()[0], socket.socket(socket.AF_UNIX)
    far.connect(f"{goal.dir}/libvirt/libvirt-sock")
    with near, far:
        while True:
            sender = select.select([near, far], [], [])[0][0]
            head = sender.recv(16, socket.MSG_WAITALL)
            length, _, _, procedure = struct.unpack(">4I", head)
            message = head + sender.recv(length - 16, socket.MSG_WAITALL)
            if procedure == FINISH and sender is far and not passes():
                return
            (far if sender is near else near).sendall(message)


def migrate(origin, goal, passes):
    """`passes` says whether virsh is to hear that the target runs."""
    path = DIR / f"{goal.name}.proxy"
    listener = socket.create_server(str(path), family=socket.AF_UNIX)
    Later(lambda: proxy(listener, goal, passes))
    way = f"qemu+unix:///session?socket={path}&keepalive_interval=0"
    return origin.virsh(f"migrate-setmaxdowntime vm1 2000; migrate --live vm1 {way} tcp://127.0.0.1 --xml {goal.xml(own)}")


here.boot(own).run(write("first"))
migrate(here, there, lambda: cluster.stop("gateway-0") or True).check_returncode()
cluster.run("volume", "confirm", "vm1", "--holder", "00000000-0000-4000-8000-000000000001")
there.console().run(write("second"))
sleep(10)
CONTROL and cluster.run("volume", "forget-guests", "vm1")
there.migrate(third, own).check_returncode()
has_written = third.console().attempt(write("third"), 20)
verdict(not has_written, f"the guest's write {'has ended' if has_written else 'still waits'}")
