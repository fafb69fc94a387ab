#!/usr/bin/python3
"""An NVMe host discards two ranges in one command, and the second lies past the volume's end.

The command is refused, and so should change nothing. With `control`, one range begins in the same place and runs past the end.
"""

import struct

from rig import CONTROL, Cluster, NvmeHost, Refused, finish, isolate

isolate()
cluster = Cluster()
cluster.do("volume create vm1 --size 64M")
export = cluster.do("volume attach vm1 --holder nqn.2027-01.test:host")
host = NvmeHost(cluster, 0, "nqn.2027-01.test:host", f"nqn.2027-01.local.ballast:{export}")
host.write("kept")
ranges = [(1 << 18, 0)] if CONTROL else [(8, 0), (8, 1 << 18)]
try:
    host.ask(host.queues[1], 9, 1, struct.pack("<II", len(ranges) - 1, 4), b"".join(struct.pack("<IIQ", 0, *it) for it in ranges))
except Refused as refusal:
    found = host.read()
    finish(found != "kept", f"the discard was refused with {refusal}, and the block that held 'kept' holds {found!r}")
finish(1, "the discard succeeded")
