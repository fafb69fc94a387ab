#!/usr/bin/python3
"""core5-1. Two members disagree on a block while the third is down. That one misses a write elsewhere in the chunk, and has to catch up.
Its vote should settle the dispute, as it does with `control`, in which it misses no write to the chunk.

No ordinary fault is known to make copies disagree, so one journal is edited: a write gets the bytes and the checksum of an earlier one.
The members restart, so that no log can be resumed. With `busy` they do not, and the third misses many writes instead."""

import os
import struct
import sys
import time

import nbd
from damage import BLOCK, outcome, try_read
from rig import CONTROL, MIB, Cluster, verdict

HEADER, SECTOR, JOURNAL_END = 56, 512, 5 * MIB


def crc(data: bytes) -> bytes:
    value = ones = 2**64 - 1
    for byte in data:
        value ^= byte
        for _ in range(8):
            value = value >> 1 ^ (value & 1) * 0x9A6C9329AC4BC9B5
    return struct.pack("<Q", value ^ ones)


def batches(journal: bytes, block: bytes):
    """Where each batch that holds only this block begins, its records, and where the block is."""
    for at in range(0, len(journal), SECTOR):
        length, blocks = struct.unpack_from("<II", journal, at + 32)
        data = at + -(-(HEADER + length) // SECTOR) * SECTOR
        if blocks == 1 and journal[data : data + BLOCK] == block:
            yield at, journal[at + HEADER : at + HEADER + length], data


def checksum(own: list, others: list) -> bytes:
    """The eight bytes that both writes of a block have in their records, and the other block's lack."""
    first, second = (records for _, records, _ in own)
    words = (first[at : at + 8] for at in range(1, len(first) - 7) if first[at - 1] == 1)
    words = (it for it in words if it in second and all(it not in records for _, records, _ in others))
    return max(words, key=lambda it: sum(byte > 8 for byte in set(it)))


def falsify(node: str):
    with open(c.all[node]["disk"], "r+b") as file:
        journal = file.read(JOURNAL_END)
        olds, news = list(batches(journal, old)), list(batches(journal, new))
        at, records, data = news[-1]
        records = records.replace(checksum(news, olds), checksum(olds, news))
        head = journal[at : at + 40] + crc(records)
        os.pwrite(file.fileno(), head + crc(head) + records, at)
        os.pwrite(file.fileno(), old, data)


c, old, new = Cluster(size="256M"), os.urandom(BLOCK), os.urandom(BLOCK)
c.run("volume", "create", "vm", "--size", "4M")
assert c.until_clean()
sound, edited, third = c.json("volume", "locate", "vm", 0)["acting"]
guest = c.open("vm")
time.sleep(2)
for block in (old, new, old, new):
    guest.pwrite(block, 0)
guest.pwrite(b"x" * BLOCK, MIB)
c.kill(edited)
falsify(edited)
c.start(edited)
time.sleep(1)
assert c.until_clean()
time.sleep(2)

c.kill(third)
assert c.until(lambda it: not it["groups"]["clean"])
if not CONTROL:
    for _ in range(100 if "busy" in sys.argv else 1):
        guest.pwrite(b"y" * MIB, 2 * MIB)
c.run("scrub")
time.sleep(5)
if "busy" not in sys.argv:
    c.kill(sound, edited)
    c.start(sound, edited)
buffer = nbd.Buffer(BLOCK)
read = guest.aio_pread(buffer, 0)
assert outcome(guest, read, 8) == "waits", "the block is not in dispute"
c.start(third)
answer = outcome(guest, read, 40)
time.sleep(5)
scrub, again = c.attempt("--json", "scrub", "--wait").stdout, try_read(guest, 0)
print("the scrub:", *scrub.split())
verdict(
    buffer.to_bytearray() != new or again != new,
    f"two copies are right, and the read gave: {answer}; after a scrub: {'the right bytes' if again == new else again[:20]}",
)
