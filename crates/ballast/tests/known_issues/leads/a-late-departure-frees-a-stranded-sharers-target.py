#!/usr/bin/python3
"""mends22-1. Under libvirt and the hook, a failed migration leaves its target running. The volume is shared. The source writes and
migrates elsewhere, but its gateway dies before it can report the departure. The domain is destroyed there. The stranded target
begins to migrate, and the dead gateway returns meanwhile. The stranded guest should still not write.

With `control`, the gateway returns before that migration. With `slow` no gateway dies, and libvirt is late to end the source.
"""

import select
import socket
import struct
import sys
import threading

from rig import CONTROL, DIR, Cluster, Later, patiently, peek, sleep, until, verdict, words_of
from virt import NBD, disk, hypervisors, write

FINISH = 306  # REMOTE_PROC_DOMAIN_MIGRATE_FINISH3_PARAMS
SLOW = "slow" in sys.argv
cluster = Cluster(4)
cluster.run("volume", "create", "vm1", "--size", "64M", "--shared")
here, there, third, fourth = hypervisors(cluster, 4)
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


def migrate(goal, passes):
    """`passes` says whether virsh is to hear that the target runs."""
    path = DIR / f"{goal.name}.proxy"
    listener = socket.create_server(str(path), family=socket.AF_UNIX)
    Later(lambda: proxy(listener, goal, passes))
    way = f"qemu+unix:///session?socket={path}&keepalive_interval=0"
    return here.virsh(f"migrate-setmaxdowntime vm1 2000; migrate --live vm1 {way} tcp://127.0.0.1 --xml {goal.xml(own)}")


def depart():
    if SLOW:
        may_end.set(), moving.wait().check_returncode()
    else:
        cluster.start("gateway-0"), patiently(lambda: peek(cluster.unix("vm1")))
    sleep(3)


source = here.boot(own)
assert migrate(there, lambda: False).returncode != 0
source.run(write("source"))
has_arrived, may_end = threading.Event(), threading.Event()
moving = Later(lambda: migrate(third, lambda: has_arrived.set() or may_end.wait()))
assert has_arrived.wait(60)
if not SLOW:
    cluster.stop("gateway-0"), may_end.set(), moving.wait().check_returncode()
third.run("destroy vm1")
CONTROL and depart()
stale = Later(lambda: there.migrate(fourth, own, options="--bandwidth 1"))
assert until(lambda: "Memory processed" in there.virsh("domjobinfo vm1").stdout or stale.result, 30)
CONTROL or depart()
there.run("migrate-setspeed vm1 1000")
print(words_of(stale.wait()))
(there if stale.wait().returncode else fourth).console().attempt(write("stranded"), 10)
found = peek(cluster.unix("vm1", 3))
verdict(found != "source", f"the source's block reads {found!r}")
