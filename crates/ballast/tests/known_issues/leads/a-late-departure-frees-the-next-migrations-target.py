#!/usr/bin/python3
"""mends22-4. Under libvirt and the hook, a domain with a shared volume migrates, but the source's gateway dies before it can report
the departure. The domain's next migration fails, and leaves its target running. Then the gateway returns.

That target should not write. With `control`, the gateway returns before the second migration.
"""

import select
import socket
import struct

from rig import CONTROL, DIR, Cluster, Later, patiently, peek, sleep, verdict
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


def depart():
    cluster.start("gateway-0"), patiently(lambda: peek(cluster.unix("vm1")))
    sleep(3)


here.boot(own).run(write("source"))
migrate(here, there, lambda: cluster.stop("gateway-0") or True).check_returncode()
CONTROL and depart()
assert migrate(there, third, lambda: False).returncode != 0
assert there.run("domstate vm1") == third.run("domstate vm1") == "running"
CONTROL or depart()
has_written = there.console().attempt(write("source"), 10)
third.console().attempt(write("stranded"), 10)
found = peek(cluster.unix("vm1", 1))
verdict(found != "source", f"the source's write {'ended' if has_written else 'waits'}, and its block reads {found!r}")
