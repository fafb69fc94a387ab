#!/usr/bin/python3
"""One write-zeroes with NO_HOLE begins at a sector that is not the first of its block. A block in the middle of its range is read
meanwhile,
and is part zeroes and part old bytes. With `control`, the request begins at the start of a block."""

import collections
import os
import sys
import threading
import traceback

import nbd
from rig import B, Cluster, M, connect

start = 0 if sys.argv[1:] == ["control"] else 512
try:
    c = Cluster(nodes=3, gateways=1)
    c.ask("volume", "create", "v", "--size", "64M")
    writer, reader = connect(c.gateways[0], "v"), connect(c.gateways[0], "v")
    torn, reads, whole = collections.Counter(), 0, (b"A" * B, bytes(B))

    def zero():
        writer.zero(12 * M, start, nbd.CMD_FLAG_NO_HOLE)

    for _attempt in range(20):
        writer.pwrite(b"A" * (16 * M), 0)
        zeroing = threading.Thread(target=zero)
        zeroing.start()
        while zeroing.is_alive():
            for at in range(M, 12 * M, M):
                block, reads = bytes(reader.pread(B, at)), reads + 1
                if block not in whole:
                    torn[f"the block at {at >> 20} MiB had {block.count(0)} zeroes and {block.count(b'A')} old bytes"] += 1
except Exception as failure:
    traceback.print_exc()
    print("could not set up:", failure, flush=True)
    os._exit(2)
print(f"{sum(torn.values())} of {reads} reads saw a torn block" + "".join(f"; {what}" for what in list(torn)[:2]), flush=True)
os._exit(1 if torn else 0)
