"""tools3-1: a node of a full cluster dies, and deleting all the data then gives tenants no room.

With `control` the node stays up.
"""

import json
import os
import sys
from contextlib import suppress

import nbd
from rig import Cluster, until, verdict

cluster = Cluster(1, 1, 3, "--faults")
cluster.run("volume", "create", "big", "new", "--size", "2G")
data = os.urandom(4096)


def fill(name, size):
    """Returns how many MiB it could take. A block takes a segment of 256 KiB."""
    client, offset = nbd.NBD(), 0
    client.connect_uri(cluster.uri(name))
    with suppress(nbd.Error):
        while offset < size:
            client.pwrite(data, offset)
            offset += 256 << 10
    client.shutdown()
    return offset >> 20


def space():
    return json.loads(cluster.run("df", "--json"))["space"]


filled = fill("big", 2 << 30)
assert until(lambda: space()["writable_bytes"] == 0, 60)
if "control" not in sys.argv:
    cluster.stop("node-0")
cluster.run("volume", "delete", "big", "--yes")
assert until(lambda: all(it["used_bytes"] == 0 for it in cluster.status()["nodes"][1:]), 60)
free = until(lambda: space()["writable_bytes"], 60) >> 20
taken = until(lambda: fill("new", 64 << 20), 60)
print(cluster.attempt("health").stdout)
verdict(not free or not taken, f"{filled} MiB were deleted: df calls {free} MiB free, and a tenant could write {taken} of 64 MiB")
