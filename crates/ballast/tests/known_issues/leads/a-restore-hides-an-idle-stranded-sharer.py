#!/usr/bin/python3
"""mends23-2. A failed migration leaves its target running on a shared volume, over NBD. The monitors are restored, and the stranded
guest is idle, so it does not connect again. The source begins to migrate, and then so does the stranded guest, which reads meanwhile.

The stranded guest should not write. With `control` the daemons are restarted, but nothing is restored. With `later`, the backup is
taken after the failed migration.
"""

import select
import signal
import socket
import struct
import sys

from rig import CONTROL, DIR, Cluster, Later, patiently, peek, until, verdict, words_of
from virt import NBD, disk, hypervisors, write

FINISH = 306  # REMOTE_PROC_DOMAIN_MIGRATE_FINISH3_PARAMS
READ = "dd if=/dev/vda of=/dev/null bs=4k count=1 iflag=direct"
cluster = Cluster(4)
cluster.run("volume", "create", "vm1", "--size", "64M", "--shared")
cluster.run("volume", "create", "other", "--size", "1M", "--shared")
here, there, third, fourth = hypervisors(cluster, 4)
own = disk(NBD, "vm1")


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


def begin(origin, goal):
    moving = Later(lambda: origin.migrate(goal, own, options="--bandwidth 1"))
    assert until(lambda: "Memory processed" in origin.virsh("domjobinfo vm1").stdout or moving.result, 30)
    return moving


source = here.boot(own)
source.run(write("source"))
cluster.run("monitor", "backup", "earlier")
listener = socket.create_server(str(DIR / "proxy"), family=socket.AF_UNIX)
cut = Later(lambda: proxy(listener))
direct, there.uri = there.uri, f"qemu+unix:///session?socket={DIR}/proxy"
assert here.migrate(there, own).returncode != 0 and cut.wait(5) == "cut"
there.uri = direct
cluster.run("monitor", "backup", "later")
if CONTROL:
    cluster.stop(*cluster.all, number=signal.SIGTERM)
else:
    cluster.restore("later" if "later" in sys.argv else "earlier").check_returncode()
cluster.start(*cluster.all)
assert until(cluster.is_clean, 60, 0.5)
[patiently(lambda it=it: peek(cluster.unix("other", it)), 60) for it in range(4)]
# The restart of its gateway pauses the guest at its next request.
assert source.attempt(write("source"), 1) or until(lambda: here.virsh("resume vm1") and source.status(2), 30)

rightful, stale = begin(here, third), begin(there, fourth)
there.console().attempt(READ, 2)
here.run("migrate-setspeed vm1 1000"), rightful.wait().check_returncode()
has_written = third.console().attempt(write("source"), 10)
there.run("migrate-setspeed vm1 1000")
print(words_of(stale.wait())[-300:])
place = there if stale.wait().returncode else fourth
place.virsh("resume vm1")
console = place.console()
console.status(2), console.attempt(write("stranded"), 10)
found = peek(cluster.unix("vm1", 2))
verdict(found != "source", f"the source's write {'ended' if has_written else 'waits'}, and its block reads {found!r}")
