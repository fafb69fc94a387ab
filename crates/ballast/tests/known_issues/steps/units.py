"""A cluster whose daemons run one by one, as systemd would run them, and a small NBD client."""

import signal
import socket
import struct
import time

import rig
from rig import until


class Cluster(rig.Cluster):
    """`ballast up` only makes the files."""

    def __init__(self, **layout):
        super().__init__(**layout)
        self.parent.terminate(), self.parent.wait()
        self.start(*self.all)
        assert until(self.is_clean, 60), "the cluster did not become clean"

    def end(self, number, *names):
        for name in filter(self.is_alive, names):
            self.send(name, number)
        assert self.stop(*names, number=signal.SIGCONT, seconds=90), f"{names} did not end"

    def socket(self, gateway=0):
        return f"{self.dir}/gateway-{gateway}.sock"

    def open(self, name, gateway=0, seconds=30):
        """Tries until the gateway serves the volume."""
        end = time.monotonic() + seconds
        while True:
            try:
                return Nbd(self.socket(gateway), name)
            except (OSError, EOFError, Refused):
                if time.monotonic() > end:
                    raise
                time.sleep(0.05)


class Refused(Exception):
    pass


class Failed(Exception):
    pass


class Nbd:
    READ, WRITE, DISCONNECT, FLUSH, TRIM = 0, 1, 2, 3, 4

    def __init__(self, address, name, timeout=30):
        self.s = socket.socket(socket.AF_UNIX if isinstance(address, str) else socket.AF_INET)
        try:
            self.s.settimeout(timeout)
            self.s.connect(address)
            self.take(18)
            body = struct.pack(">I", len(name)) + name.encode() + b"\0\0"
            self.s.sendall(struct.pack(">I", 3) + b"IHAVEOPT" + struct.pack(">II", 7, len(body)) + body)
            while True:
                _, _, kind, length = struct.unpack(">QIII", self.take(20))
                data = self.take(length)
                if kind == 1:
                    return
                if kind >> 31:
                    raise Refused(data.decode(errors="replace"))
                if data[:2] == b"\0\0":
                    self.size, self.flags = struct.unpack(">QH", data[2:])
        except BaseException:
            self.s.close()
            raise

    def take(self, count):
        got = bytearray()
        while len(got) < count:
            more = self.s.recv(count - len(got))
            if not more:
                raise EOFError("the gateway closed the connection")
            got += more
        return bytes(got)

    def send(self, kind, offset, length, data=b"", cookie=1):
        self.s.sendall(struct.pack(">IHHQQI", 0x25609513, 0, kind, cookie, offset, length) + data)

    def reply(self):
        magic, error, cookie = struct.unpack(">IIQ", self.take(16))
        assert magic == 0x67446698, hex(magic)
        if error:
            raise Failed(f"error {error}")
        return cookie

    def write(self, offset, data):
        self.send(self.WRITE, offset, len(data), data)
        self.reply()

    def read(self, offset, length):
        self.send(self.READ, offset, length)
        self.reply()
        return self.take(length)

    def leave(self):
        try:
            self.send(self.DISCONNECT, 0, 0)
            self.s.recv(1)
        except OSError:
            pass
        self.s.close()
