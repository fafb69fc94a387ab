"""Clients of a volume: libnbd, a small NVMe/TCP host, and `ballast bench`."""

import json
import socket
import struct
import subprocess

from .script import BALLAST, now


def poke(uri, word, offset=0):
    handle = connect(uri)
    handle.pwrite(block(word), offset)
    handle.shutdown()


def connect(uri):
    import nbd  # Cinder's Python does not have it.

    handle = nbd.NBD()
    handle.connect_uri(uri)
    return handle


def block(word):
    return word.encode().ljust(4096, b"\0")


def peek(uri, offset=0):
    """The word at `offset`, by a connection of its own."""
    handle = connect(uri)
    word = bytes(handle.pread(4096, offset)).rstrip(b"\0\n").decode(errors="replace")
    handle.shutdown()
    return word


def read(disk, offset, length, seconds):
    """The bytes, the name of an error, or None if no answer comes in time."""
    import nbd

    buffer, end = nbd.Buffer(length), now() + seconds
    cookie = disk.aio_pread(buffer, offset)
    try:
        while not disk.aio_command_completed(cookie):
            if now() > end:
                return None
            disk.poll(50)
    except nbd.Error as error:
        return error.errno or "broken"
    return bytes(buffer.to_bytearray())


class Refused(Exception):
    """An NVMe command has failed, or its connection has ended."""


class NvmeHost:
    """One controller with one I/O queue. A command that has no answer in `patience` seconds raises TimeoutError."""

    def __init__(self, cluster, gateway, host, subsystem, patience=20):
        address, port = cluster.all[f"gateway-{gateway}"]["nvme"].rsplit(":", 1)
        self.queues, controller = [], 0xFFFF
        for number in (0, 1):
            link = socket.create_connection((address, int(port)), patience)
            self.queues.append(link)
            link.sendall(struct.pack("<BBBBI", 0, 0, 128, 0, 128).ljust(128, b"\0"))
            self.receive(link)
            names = (bytes(16) + struct.pack("<H", controller)).ljust(256, b"\0") + subsystem.encode().ljust(256, b"\0") + host.encode()
            controller = self.ask(link, 0x7F, 1, struct.pack("<HHH", 0, number, 31), names.ljust(1024, b"\0"))[0] & 0xFFFF
            if number == 0:
                self.configure(0x460001)

    def configure(self, value):
        self.ask(self.queues[0], 0x7F, 0, struct.pack("<III", 0, 0x14, value))

    @staticmethod
    def receive(link):
        data, length = b"", 8
        while len(data) < length:
            try:
                more = link.recv(length - len(data))
            except ConnectionError:
                more = b""
            if not more:
                raise Refused("the connection has ended")
            data += more
            length = struct.unpack_from("<I", data, 4)[0] if len(data) >= 8 else 8
        return data

    def ask(self, link, opcode, namespace, words, data=b"", wanted=0):
        place = struct.pack("<QI3xB", 0, len(data) or wanted, 0x01 if data else 0x5A)
        entry = struct.pack("<BBHI16x", opcode, 0x40, 1, namespace) + place + words.ljust(24, b"\0")
        try:
            link.sendall(struct.pack("<BBBBI", 4, 0, 72, 72 if data else 0, 72 + len(data)) + entry + data)
        except ConnectionError:
            raise Refused("the connection has ended") from None
        returned = b""
        while (pdu := self.receive(link))[0] == 7:
            returned += pdu[pdu[3] :]
        if pdu[0] != 5 or (status := struct.unpack_from("<H", pdu, 22)[0] >> 1):
            raise Refused(f"status {status:#x}" if pdu[0] == 5 else f"a PDU of kind {pdu[0]}")
        return struct.unpack_from("<I", pdu, 8)[0], returned

    def write(self, word, block=0):
        self.ask(self.queues[1], 1, 1, struct.pack("<QH", block * 8, 7), word.encode().ljust(4096, b"\0"))

    def read(self, block=0):
        return self.ask(self.queues[1], 2, 1, struct.pack("<QH", block * 8, 7), wanted=4096)[1].rstrip(b"\0").decode()

    def can_write(self, word):
        try:
            self.write(word)
        except (Refused, TimeoutError):
            return False
        return True

    def disconnect(self):
        try:
            self.configure(0x464001)
        except Refused:
            pass
        for link in self.queues:
            link.close()


class Load:
    """`ballast bench`, in the background."""

    def __init__(self, uris, size, seconds, *options):
        words = ["--json", "--overwrite", "--size", size, "--warm-up", "0s", "--duration", f"{seconds}s", *options]
        self.process = subprocess.Popen([BALLAST, "bench", *map(str, words), *uris], stdout=subprocess.PIPE)

    def is_running(self):
        return self.process.poll() is None

    def report(self):
        """Waits for the end. Returns the latencies of all requests."""
        return json.loads(self.process.communicate()[0])["all"]
