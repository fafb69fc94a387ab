#!/usr/bin/python3
"""k-67 and k-68. A gateway is given ports for NBD and NVMe on loopback, as `up` gives each. A user in no group of Ballast's should get
nothing from either, and should be served once it is in `ballast-guests`.

With `member`, that user should not read a volume even then, since it has not been given that one.
"""

import sys
from pathlib import Path

from deployed import Cluster
from rig import call, until, verdict

GREET = "import socket; s = socket.create_connection(('127.1', 4420)); s.send(bytes([0, 0, 128, 0, 128]) + bytes(123)); assert s.recv(1)"
STRANGER = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]


def served():
    read = call(*STRANGER, "qemu-io", "-r", "-f", "raw", "nbd://127.0.0.1/vm1", "-c", "read -v 0 512")
    return ["NBD"] * ("tenant" in read.stdout) + ["NVMe"] * (call(*STRANGER, "/usr/bin/python3", "-c", GREET).returncode == 0)


Path("group").write_text("root:x:0:\nballast-guests:x:4711:\n")
call("mount", "--bind", "group", "/etc/group").check_returncode()
cluster = Cluster()
cluster.make_volume("vm1", "tenant")
ports = 'lanes = 1\nnbd = "127.0.0.1:10809"\nnvme = "127.0.0.1:4420"'
cluster.terminate("gateway-0"), cluster.edit("gateway-0", "^lanes = 1", ports), cluster.start("gateway-0")
assert until(lambda: cluster.peek("vm1"), 60)
outside = served()
Path("group").write_text("root:x:0:\nballast-guests:x:4711:nobody\n")
inside = served()
if "member" in sys.argv:
    verdict("NBD" in inside, f"a member of the group is served on {inside}")
verdict(outside or len(inside) < 2, f"user 65534 is served on {outside} outside the group, and on {inside} inside it")
