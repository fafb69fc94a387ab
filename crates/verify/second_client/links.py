"""Two ways to a volume, behind one interface: libnbd, and a vhost-user front end of our own.

`submit` starts a request, and its `done(error, data)` is called from `pump`. A link that has lost
its connection raises `Broken`, and its requests are never answered.
"""

import collections
import contextlib
import mmap
import os
import select
import socket
import struct
import time
import urllib.parse

import nbd


class Broken(Exception):
    pass


class Nbd:
    # By size. libnbd 1.14 never frees a buffer that it was given, so each is used again.
    SPARE = collections.defaultdict(list)

    def __init__(self, uri):
        self.handle, self.waiting = nbd.NBD(), {}
        self.handle.add_meta_context("base:allocation")
        place = urllib.parse.urlsplit(uri)
        self.handle.set_export_name(place.path[1:])
        try:
            self.socket = socket.create_connection((place.hostname, place.port))
            self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            # A machine that has lost power closes nothing.
            self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 2)
            self.handle.connect_socket(os.dup(self.socket.fileno()))
        except (OSError, nbd.Error) as error:
            raise Broken(error) from None

    def has_room(self):
        return len(self.waiting) < 24

    def submit(self, kind, offset, length, data, done):
        handle, buffer = self.handle, None
        if kind in ("read", "write"):
            size = 1 << (length - 1).bit_length()
            buffer = memoryview(self.SPARE[size].pop() if self.SPARE[size] else bytearray(size))[:length]
            # A read that brought nothing must not pass for an earlier answer.
            buffer[:] = data or b"?" * length
        try:
            if kind == "read":
                cookie = handle.aio_pread(buffer, offset)
            elif kind == "write":
                cookie = handle.aio_pwrite(buffer, offset)
            else:
                cookie = (handle.aio_trim if kind == "trim" else handle.aio_zero)(length, offset)
        except nbd.Error as error:
            raise Broken(error.string) from None
        self.waiting[cookie] = done, kind, buffer

    def watched(self):
        is_writing = self.handle.aio_get_direction() & nbd.AIO_DIRECTION_WRITE
        return [self.socket], [self.socket] if is_writing else []

    def pump(self):
        try:
            while self.handle.poll(0):
                pass
        except nbd.Error as error:
            raise Broken(error.string) from None
        if self.handle.aio_is_dead() or self.handle.aio_is_closed():
            raise Broken("closed")
        for cookie in list(self.waiting):
            try:
                if self.handle.aio_command_completed(cookie):
                    done, kind, buffer = self.waiting.pop(cookie)
                    done(0, bytes(buffer) if kind == "read" else None)
                    if buffer:
                        self.SPARE[len(buffer.obj)].append(buffer.obj)
            except nbd.Error as error:
                self.waiting.pop(cookie)[0](error.errnum, None)

    def holes(self, offset, length):
        """The ranges that the server says read as zeroes."""
        found = []

        def note(_context, start, extents, _error):
            for size, flags in zip(extents[::2], extents[1::2]):
                if flags & nbd.STATE_ZERO:
                    found.append(range(start, start + size))
                start += size

        try:
            self.handle.block_status(length, offset, note)
        except nbd.Error as error:
            raise Broken(error.string) from None
        return found

    def close(self):
        with self.socket, contextlib.suppress(OSError):
            self.socket.shutdown(socket.SHUT_RDWR)


class Vhost:
    """As under QEMU, the ring outlives the gateway, which must finish each request exactly once."""

    RING, SLOTS, SLOT_SIZE = 128, 24, (1 << 20) + 8192
    AVAILABLE, USED, DATA = 0x1000, 0x2000, 0x4000
    KINDS = {"read": 0, "write": 1, "trim": 11, "zero": 13}
    FEATURES = 1 << 32 | 1 << 30 | 1 << 14 | 1 << 13  # version 1, protocol features, zeroes, discard
    TRACKING, REPLIES = 1 << 12, 1 << 3

    def __init__(self, path):
        self.path, self.size = path, self.DATA + self.SLOTS * self.SLOT_SIZE
        self.file = os.memfd_create("guest")
        os.ftruncate(self.file, self.size)
        self.memory = mmap.mmap(self.file, self.size)
        self.words = memoryview(self.memory).cast("H")
        self.kick, self.call = (os.eventfd(0, os.EFD_NONBLOCK) for _ in range(2))
        self.free, self.waiting = list(range(self.SLOTS)), {}
        self.offered = self.taken = 0
        self.tracking = self.socket = None

    def ask(self, request, body=b"", files=(), is_query=False):
        header = struct.pack("<III", request, 1 if is_query or request in (2, 3, 16) else 9, len(body))
        socket.send_fds(self.socket, [header + body], files)
        if header[4] == 1 and not is_query:
            return None
        header, files, _, _ = socket.recv_fds(self.socket, 12, 1)
        if len(header) < 12:
            raise ConnectionResetError
        return self.socket.recv(struct.unpack("<III", header)[2], socket.MSG_WAITALL), files

    def connect(self):
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.connect(self.path)
        self.ask(1, is_query=True)
        offered = int.from_bytes(self.ask(15, is_query=True)[0], "little")
        self.ask(16, struct.pack("<Q", offered & self.TRACKING | self.REPLIES))
        self.ask(3)
        self.ask(2, struct.pack("<Q", self.FEATURES))
        if offered & self.TRACKING:
            if not self.tracking:
                self.tracking = self.ask(31, struct.pack("<QQHH4x", 0, 0, 1, self.RING), is_query=True)
            self.ask(32, *self.tracking)
        self.ask(5, struct.pack("<IIQQQQ", 1, 0, 0, self.size, 0, 0), [self.file])
        self.ask(8, struct.pack("<II", 0, self.RING))
        self.ask(10, struct.pack("<II", 0, self.words[self.USED // 2 + 1]))
        self.ask(9, struct.pack("<IIQQQQ", 0, 0, 0, self.USED, self.AVAILABLE, 0))
        self.ask(13, struct.pack("<Q", 0), [self.call])
        self.ask(12, struct.pack("<Q", 0), [self.kick])
        self.ask(18, struct.pack("<II", 0, 1))

    def has_room(self):
        return bool(self.free)

    def submit(self, kind, offset, length, data, done):
        slot = self.free.pop()
        base, head = self.DATA + slot * self.SLOT_SIZE, 3 * slot
        if kind in ("trim", "zero"):
            data, offset, length = struct.pack("<QII", offset // 512, length // 512, 0), 0, 16
        self.memory[base:base + 17] = struct.pack("<IIQB", self.KINDS[kind], 0, offset // 512, 255)
        self.memory[base + 4096:base + 4096 + length] = data or b"\xee" * length
        chain = [(base, 16, 1), (base + 4096, length, 3 if kind == "read" else 1), (base + 16, 1, 2)]
        for index, descriptor in enumerate(chain, head):
            struct.pack_into("<QIHH", self.memory, 16 * index, *descriptor, index + 1)
        self.waiting[head] = done, base, length if kind == "read" else 0
        self.words[self.AVAILABLE // 2 + 2 + self.offered % self.RING] = head
        self.offered += 1
        self.words[self.AVAILABLE // 2 + 1] = self.offered & 0xFFFF
        os.eventfd_write(self.kick, 1)

    def watched(self):
        return [self.call] + [self.socket] * bool(self.socket), []

    def pump(self):
        if select.select([self.call], [], [], 0)[0]:
            os.eventfd_read(self.call)
        while self.words[self.USED // 2 + 1] != self.taken & 0xFFFF:
            head = self.words[self.USED // 2 + 2 + 4 * (self.taken % self.RING)]
            self.taken += 1
            assert head in self.waiting, f"request {head} was answered twice"
            done, base, length = self.waiting.pop(head)
            self.free.append(head // 3)
            done(self.memory[base + 16], self.memory[base + 4096:base + 4096 + length])
        if not self.socket or select.select([self.socket], [], [], 0)[0]:
            try:
                self.connect()
            except OSError:
                self.socket = None
                time.sleep(0.05)

    def close(self):
        self.socket = None
