#!/usr/bin/python3
"""Ceph allows a colon in a snapshot's name, and lets an image shrink. Neither image can be imported with its snapshots, and the
error comes only after data has been copied. The control has a plain name and an image that grows.
An argument chooses one case."""

import struct
import sys

from rig import CONTROL, MIB, Cluster, allow, verdict


def record(tag, body):
    return tag + struct.pack("<Q", len(body)) + body


def named(tag, name):
    return record(tag, struct.pack("<I", len(name)) + name)


def image(snapshot, first, last):
    """What `rbd export --export-format 2` writes for an image with one snapshot."""
    stream = b"rbd image v2\nErbd image diffs v2\n" + struct.pack("<Q", 2)
    for tag, size in ((b"t", first), (b"f", last)):
        stream += b"rbd diff v2\n" + named(tag, snapshot) + record(b"s", struct.pack("<Q", size))
        stream += record(b"w", struct.pack("<QQ", 0, 4096) + tag * 4096) + b"e"
    return stream


allow(110)
c = Cluster(size="512M")
cases = {"plain": (b"daily", MIB, 2 * MIB)} if CONTROL else {"colon": (b"daily-00:00", MIB, MIB), "shrunk": (b"daily", 2 * MIB, MIB)}
cases = {name: case for name, case in cases.items() if name in sys.argv} or cases
failures = []
for name, case in cases.items():
    with open(name, "wb") as file:
        file.write(image(*case))
    done = c.attempt("snapshot", "import", name, name)
    print(name, (done.stdout + done.stderr).strip())
    if done.returncode or c.read(name) != (b"f" * 4096).ljust(case[2], b"\0"):
        failures.append(name)
verdict(failures, f"images that did not import: {failures}")
