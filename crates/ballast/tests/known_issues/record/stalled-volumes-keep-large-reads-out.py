#!/usr/bin/python3
"""The known issue k-24. Some volumes have large writes waiting for stalled groups. Another volume's 32 MiB read, all of whose groups
are well, then gets no answer. With `control` the others have only small writes waiting."""

import os
import sys
import traceback

import nbd
from rig import B, Cluster, G, M, connect, sleep, until

try:
    c = Cluster(nodes=9, gateways=1, more=["--racks", 3])
    names = [f"v{i}" for i in range(6)]
    c.ask("volume", "create", *names, "well", "--size", "2G")
    dead = c.acting("well", 0)

    def stalled(name, at):
        return set(dead) == set(c.acting(name, at))

    good = next(at for at in range(4 * M, G, 36 * M) if all(len(set(dead) & set(c.acting("well", at + i * 4 * M))) < 3 for i in range(8)))
    places = {name: next(at for at in range(0, G, 4 * M) if stalled(name, at)) for name in names}
    handles, well = {name: connect(c.gateways[0], name) for name in names}, connect(c.gateways[0], "well")
    [node.kill(wait=0) for node in dead], sleep(1)
    well.pread(32 * M, good)
    for name, h in handles.items():
        for length in [B] if sys.argv[1:] == ["control"] else [[32 * M, 24 * M, 16 * M][names.index(name) // 2]]:
            h.aio_pwrite(bytes(length), places[name])
        until(lambda: h.poll(10) * 0, 2, 0)
    small, buffer = well.pread(B, good), nbd.Buffer(32 * M)
    cookie = well.aio_pread(buffer, good)
    answered = until(lambda: well.poll(100) * 0 or well.aio_command_completed(cookie), 35, 0)
except Exception as failure:
    traceback.print_exc()
    print("could not set up:", failure, flush=True)
    os._exit(2)
print("a 32 MiB read of groups that are well", "was answered" if answered else "got no answer in 35 s, though a small one did", flush=True)
os._exit(not answered)
