#!/usr/bin/python3
"""A volume is attached to an NVMe host, as nvme.md says and as Cinder does, after the monitors' last backup. Then the monitors are
restored.

The attachment should go on working for that host. With `control`, the backup is taken after the attachment was made.
"""

import socket
import struct

from rig import CONTROL, Cluster, say, sleep, until, verdict

HOST = "nqn.2014-08.org.nvmexpress:uuid:00000000-0000-4000-8000-000000000001"


def connect_as_host(export):
    """The status of NVMe's Connect. Zero is success."""
    address, port = cluster.all["gateway-0"]["nvme"].split(":")
    with socket.create_connection((address, int(port)), 40) as link:
        link.sendall(struct.pack("<BBBBI", 0, 0, 128, 0, 128).ljust(128, b"\0"))
        link.recv(128, socket.MSG_WAITALL)
        data = bytes(256) + f"nqn.2027-01.local.ballast:{export}".encode().ljust(256, b"\0") + HOST.encode().ljust(512, b"\0")
        entry = struct.pack("<BBHI16xQI3xB3I", 0x7F, 0x40, 1, 1, 0, len(data), 1, 0, 127, 0).ljust(64, b"\0")
        link.sendall(struct.pack("<BBBBI", 4, 0, 72, 72, 72 + len(data)) + entry + data)
        return struct.unpack_from("<H", link.recv(24, socket.MSG_WAITALL), 22)[0] >> 1


cluster = Cluster(1)
cluster.run("volume", "create", "vm1", "--size", "64M")
if not CONTROL:
    cluster.run("monitor", "backup", "backup")
export = cluster.run("volume", "attach", "vm1", "--holder", HOST)
assert connect_as_host(export) == 0
sleep(2)
if CONTROL:
    cluster.run("monitor", "backup", "backup")
say("the restore says:", cluster.restore("backup"))
say(cluster.run("status").splitlines()[0], [(it["holder"], it["state"]) for it in cluster.json("volume", "info", "vm1")["attachments"]])
until(lambda: connect_as_host(export) == 0, 10, 1)
status = connect_as_host(export)
verdict(
    status != 0,
    f"after the restore, the host's Connect to its own attachment has the status {status:#x}"
    + " (invalid host, do not retry)" * (status == 0x4184),
)
