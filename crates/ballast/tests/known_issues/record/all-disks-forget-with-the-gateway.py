#!/usr/bin/python3
"""The known issue own-2. Every host loses power, and all three disks come back as they were a moment before an acknowledged write.
The block is served with its old bytes. With `control` one disk keeps the write."""

import os
import sys
from pathlib import Path

import nbd
from rig import BLOCK, MIB, Cluster, blank_disks, eventually, sleep

try:
    c = Cluster(1, 1, 3, "--faults", disks=blank_disks(3, 256 * MIB))
    c.run("volume", "create", "v", "--size", "16M")
    h = c.open("v", 0)
    h.pwrite(b"O" * BLOCK, 0), sleep(2)
    forgetful = c.nodes[sys.argv[1:] == ["control"] :]
    [c.save_disk(n, n) for n in forgetful], h.pwrite(b"N" * BLOCK, 0), c.kill(*c.all)
    [it.unlink() for it in list(Path("/dev/shm").rglob("*")) if any(it.name.endswith(f"-{p}") or f"-{p}-" in it.name for p in c.all)]
    [c.put_disk(n, n) for n in forgetful], c.start(*c.all)
    assert eventually(lambda: c.run("volume", "list"), 30)
    h, buffer = c.open("v"), nbd.Buffer(BLOCK)
    cookie = h.aio_pread(buffer, 0)
    answered = eventually(lambda: h.poll(100) * 0 or h.aio_command_completed(cookie), 30, 0)
    seen = bytes(buffer.to_bytearray()) if answered else None
except Exception as failure:
    print("could not set up:", failure, flush=True)
    os._exit(2)
print("the acknowledged write was N, and", f"the block reads {seen[:4]}" if seen else "the read waits", flush=True)
os._exit(seen not in (None, b"N" * BLOCK))
