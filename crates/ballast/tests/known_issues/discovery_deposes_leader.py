"""With many snapshots, a stranger who keeps asking a gateway for NVMe discovery deposes the leading monitor."""

import socket
import struct
import threading
import time
from contextlib import suppress

from catalogue import VOLUMES, elections, fill
from rig import Cluster, verdict

DAYS = 8
CONNECTIONS = 8
COMMAND, RESPONSE = 4, 5


class Stranger:
    """An NVMe host with no secret, under a name that no volume allows."""

    def __init__(self, address):
        host, port = address.split(":")
        self.link = socket.create_connection((host, int(port)), timeout=20)
        self.stream = self.link.makefile("rb")

    def receive(self):
        kind, length = struct.unpack("<B3xI", self.stream.read(8))
        self.stream.read(length - 8)
        return kind

    def command(self, fields, data=b"", wanted=0):
        """`fields` gives bytes by their offsets in the command."""
        entry = bytearray(64)
        entry[1] = 0x40
        entry[32:40] = struct.pack("<I3xB", len(data) or wanted, 0x01 if data else 0x5A)
        for offset, value in fields.items():
            entry[offset : offset + len(value)] = value
        self.link.sendall(struct.pack("<BBBBI", COMMAND, 0, 72, 72 if data else 0, 72 + len(data)) + entry + data)
        while self.receive() != RESPONSE:
            pass

    def discover(self):
        """Greets, connects, enables the controller, and asks for the discovery log."""
        self.link.sendall(struct.pack("<BBBBI", 0, 0, 128, 0, 128) + bytes(120))
        self.receive()
        parts = [bytes(16) + b"\xff\xff", b"nqn.2014-08.org.nvmexpress.discovery", b"nqn.2027-01.example:stranger", b""]
        self.command({0: b"\x7f", 4: b"\x01", 44: b"\x1f\0"}, b"".join(part.ljust(256, b"\0") for part in parts))
        self.command({0: b"\x7f", 4: b"\x00", 44: b"\x14", 48: struct.pack("<I", 0x460001)})
        self.command({0: b"\x02", 40: struct.pack("<BBH", 0x70, 0, 255)}, wanted=1024)


def keep_asking(address):
    while True:
        with suppress(OSError, struct.error):
            Stranger(address).discover()
        time.sleep(0.01)


def elections_in(cluster, seconds):
    before = elections(cluster)
    time.sleep(seconds)
    return elections(cluster) - before


cluster = Cluster("--nodes", 3)
fill(cluster, DAYS)
time.sleep(5)
calm = elections_in(cluster, 20)
for _ in range(CONNECTIONS):
    threading.Thread(target=keep_asking, args=[cluster.processes["gateway-0"]["nvme"]]).start()
asked = elections_in(cluster, 20)
verdict(asked > calm, f"with {VOLUMES * DAYS} snapshots, {asked} elections in 20 s of asking, and {calm} in the 20 s before")
