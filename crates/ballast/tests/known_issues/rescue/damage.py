"""Damage to disks, and reads that may fail or wait."""

import contextlib
import os
import time

import nbd
from rig import KIB, MIB

BLOCK = 4 * KIB
PAGES = range(43270144, 43 * MIB)  # The checksum pages and their twins, on a disk of 256 MiB.
UNANSWERED = []  # libnbd may yet write to these buffers.


def stored_ranges(disk):
    at = 0
    with contextlib.suppress(OSError):
        while True:
            start = os.lseek(disk, at, os.SEEK_DATA)
            at = os.lseek(disk, start, os.SEEK_HOLE)
            yield start, at


def spoil(cluster, node, blocks):
    """Changes a few bytes of every copy of these blocks on the node's disk, and says how many it found."""
    heads, count = {block[:32] for block in blocks}, 0
    with open(cluster.all[node]["disk"], "r+b") as file:
        for start, end in stored_ranges(file.fileno()):
            data = os.pread(file.fileno(), end - start, start)
            for at in range(0, len(data), BLOCK):
                if data[at:at + 32] in heads:
                    os.pwrite(file.fileno(), b"ROT!", start + at + 100)
                    count += 1
    return count


def spoil_checksums(cluster, node):
    with open(cluster.all[node]["disk"], "r+b") as file:
        assert os.fstat(file.fileno()).st_size == 256 * MIB
        os.pwrite(file.fileno(), b"\xa5" * len(PAGES), PAGES.start)


def blocks_of(data):
    return [data[at:at + BLOCK] for at in range(0, len(data), BLOCK)]


def outcome(handle, cookie, seconds):
    """One of "done", "waits" and the name of an error."""
    deadline = time.monotonic() + seconds
    try:
        while not handle.aio_command_completed(cookie):
            if time.monotonic() > deadline:
                return "waits"
            handle.poll(50)
    except nbd.Error as error:
        return str(error.errno)
    return "done"


def try_read(handle, offset, length=BLOCK, seconds=10):
    """The bytes, or "waits", or the name of an error."""
    buffer = nbd.Buffer(length)
    result = outcome(handle, handle.aio_pread(buffer, offset), seconds)
    if result == "waits":
        UNANSWERED.append((handle, buffer))
    return bytes(buffer.to_bytearray()) if result == "done" else result


def try_write(handle, offset, data, seconds=10):
    buffer = nbd.Buffer.from_bytearray(bytearray(data))
    result = outcome(handle, handle.aio_pwrite(buffer, offset), seconds)
    if result == "waits":
        UNANSWERED.append((handle, buffer))
    return result


def differing(got, expected):
    """How many blocks of 4 KiB differ, and how many of those read as zeroes."""
    wrong = [at for at in range(0, len(expected), 4096) if got[at : at + 4096] != expected[at : at + 4096]]
    return len(wrong), sum(got[at : at + 4096] == bytes(4096) for at in wrong)
