#!/usr/bin/python3
"""guards-11. Two snapshots of a volume of 8 GiB differ in 65,536 places. One client opens the newer 1,500 times with the context
`ballast:changed:`, and sends no request.
The gateway should hold no more for that than its pool of 128 MiB and a little for each connection.

With `control` the connections ask for `base:allocation`.
"""

import re
from contextlib import suppress
from pathlib import Path

import nbd
from rig import CONTROL, Cluster, block, now, say, sleep, verdict

PLACES, CONNECTIONS = 65536, 1500
cluster = Cluster(disk=16 << 30)
cluster.run("volume", "create", "vm1", "--size", "8G")
cluster.run("snapshot", "create", "vm1@old")
writer, data = cluster.open("vm1"), nbd.Buffer.from_bytearray(bytearray(block("changed")))
for place in range(PLACES):
    writer.aio_pwrite(data, place << 17, lambda error: 1)
    while writer.aio_in_flight() > (32 if place < PLACES - 1 else 0):
        writer.poll(-1)
writer.shutdown()
cluster.run("snapshot", "create", "vm1@new")


def memory():
    return int(re.search(r"VmRSS:\s*(\d+)", Path(f"/proc/{cluster.running['gateway-0'].pid}/status").read_text())[1]) >> 10


before, held, end = memory(), [], now() + 120
say(f"the snapshots are taken, and the gateway has {before} MiB")
with suppress(nbd.Error):
    while len(held) < CONNECTIONS and now() < end and memory() - before < 1024:
        held.append(cluster.open("vm1@new", context="base:allocation" if CONTROL else "ballast:changed:old"))
sleep(6)
grown = memory() - before
verdict(grown > 256, f"{len(held)} idle connections have made the gateway grow by {grown} MiB, from {before} MiB")
