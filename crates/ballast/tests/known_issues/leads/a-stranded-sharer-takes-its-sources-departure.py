#!/usr/bin/python3
"""Under libvirt and the hook, a failed migration leaves its target running. The volume is shared. Both hypervisors are then emptied:
the source begins to migrate, and then so does the stranded target.
The source's guest should write once it is confirmed, and the stranded one should not.

With `control`, the stranded target stays where it is.
"""

import select
import socket
import struct

from rig import CONTROL, DIR, Cluster, Later, peek, until, verdict
from virt import NBD, disk, hypervisors, write

FINISH = 306  # REMOTE_PROC_DOMAIN_MIGRATE_FINISH3_PARAMS
cluster = Cluster(4)
cluster.run("volume", "create", "vm1", "--size", "64M", "--shared")
here, there, third, fourth = hypervisors(cluster, 4)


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
listener = socket.create_server(str(DIR / "proxy"), family=socket.AF_UNIX)
cut = Later(lambda: proxy(listener))
direct, there.uri = there.uri, f"qemu+unix:///session?socket={DIR}/proxy"
assert here.migrate(there, own).returncode != 0 and cut.wait(5) == "cut"
there.uri = direct
source.run(write("source"))


def begin(origin, goal):
    moving = Later(lambda: origin.migrate(goal, own, options="--bandwidth 1"))
    assert until(lambda: "Memory processed" in origin.virsh("domjobinfo vm1").stdout or moving.result, 30)
    return moving


rightful, stale = begin(here, third), CONTROL or begin(there, fourth)
here.run("migrate-setspeed vm1 1000"), rightful.wait().check_returncode()
arrived = third.console()
if arrived.attempt(write("source"), 3):
    verdict(True, "a target beside a stranded one has written with no confirmation")
cluster.run("volume", "confirm", "vm1", "--holder", third.run("domuuid vm1"))
arrived.status(10)
has_written = arrived.attempt(write("source"), 10)
there.run("migrate-setspeed vm1 1000")
(there if CONTROL or stale.wait().returncode else fourth).console().attempt(write("target"), 10)
found = peek(cluster.unix("vm1"))
verdict(found != "source" or not has_written, f"the source's write {'ended' if has_written else 'waits'}, and its block reads {found!r}")
