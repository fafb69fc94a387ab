#!/usr/bin/python3
"""The known issue own-2. Every host loses power, and all three disks come back as they were a moment before an acknowledged write.
The block is served with its old bytes. With `control` one disk keeps the write."""

import os
import sys

import nbd
from rig import DIR, B, Cluster, M, connect, copy_sparse, sleep, until

try:
    c = Cluster(nodes=3, size=256 * M, gateways=1)
    c.ask("volume", "create", "v", "--size", "16M")
    h = connect(c.gateways[0], "v")
    h.pwrite(b"O" * B, 0), sleep(2)
    forgetful = c.nodes[sys.argv[1:] == ["control"] :]
    [copy_sparse(n.backing, DIR / n.name) for n in forgetful], h.pwrite(b"N" * B, 0), [p.kill(wait=0) for p in c.all]
    [(p.alive(30), p.reboot()) for p in c.all], [copy_sparse(DIR / n.name, n.backing) for n in forgetful], [p.start() for p in c.all]
    c.insist("volume", "list", seconds=30)
    h, buffer = connect(c.gateways[0], "v"), nbd.Buffer(B)
    cookie = h.aio_pread(buffer, 0)
    answered = until(lambda: h.poll(100) * 0 or h.aio_command_completed(cookie), 30, 0)
    seen = bytes(buffer.to_bytearray()) if answered else None
except Exception as failure:
    print("could not set up:", failure, flush=True)
    os._exit(2)
print("the acknowledged write was N, and", f"the block reads {seen[:4]}" if seen else "the read waits", flush=True)
os._exit(seen not in (None, b"N" * B))
