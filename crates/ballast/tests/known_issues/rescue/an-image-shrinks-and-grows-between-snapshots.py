#!/usr/bin/python3
"""A Ceph image shrinks, grows and shrinks again. Each snapshot must read as Ceph's did, and so must a copy of it.
What a shrinking has cut off must not come back, and an increment that fails after it has shrunk the volume must be undone."""

import struct
from pathlib import Path

from rig import MIB, Cluster, allow, verdict

SIZES = {"a": 9 * MIB, "b": 5 * MIB + 700, "c": 10 * MIB, "d": MIB}


def record(tag: bytes, body: bytes) -> bytes:
    return tag + struct.pack("<Q", len(body)) + body


def diff(old: str, new: str, size: int, data: bytes) -> bytes:
    names = (record(tag, struct.pack("<I", len(it)) + it.encode()) for tag, it in ((b"f", old), (b"t", new)) if it)
    written = record(b"w", struct.pack("<QQ", 0, len(data)) + data)
    return b"rbd diff v2\n" + b"".join(names) + record(b"s", struct.pack("<Q", size)) + written + b"e"


allow(110)
c = Cluster(size="512M")
stream, contents, expected = b"rbd image v2\nErbd image diffs v2\n" + struct.pack("<Q", len(SIZES)), b"", {}
for old, (new, size) in zip(["", *SIZES], SIZES.items(), strict=False):
    data = new.encode() * (4096 if old else size)
    stream += diff(old, new, size, data)
    contents = (data + contents[len(data) :])[:size].ljust(size, b"\0")
    expected[f"disk@{new}"] = expected[f"copy-{new}"] = contents.ljust(-(-size // 512) * 512, b"\0")
Path("image").write_bytes(stream)
c.run("snapshot", "import", "image", "disk")
for name in SIZES:
    c.run("snapshot", "export", f"disk@{name}", f"{name}.stream")
    c.run("snapshot", "import", f"{name}.stream", f"copy-{name}")

Path("cut").write_bytes(diff("a", "e", 2 * MIB, b"e" * 4096)[:-1])
assert c.attempt("snapshot", "import", "cut", "copy-a", "--by-name").returncode
Path("whole").write_bytes(diff("c", "e", 2 * MIB, b"e" * 4096))
c.run("snapshot", "import", "whole", "copy-c", "--by-name")
expected["copy-c"] = b"e" * 4096 + expected["copy-c"][4096 : 2 * MIB]
c.run("volume", "resize", "disk", "--size", "12M")
expected["disk"] = contents.ljust(12 * MIB, b"\0")
wrong = [name for name, it in expected.items() if c.read(name) != it]
verdict(wrong, f"those that read wrongly: {wrong}")
