#!/usr/bin/python3
"""A holder's gateway is restarted. Meanwhile a backup opens the volume by its bare name on another gateway, and only reads.

The attachment stands, so its export should work again. With `control`, the backup uses the holder's gateway.
"""

import signal
from contextlib import suppress

from rig import CONTROL, Cluster, block, call, connect, sleep, until, verdict, words_of

cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "--size", "64M")
export = cluster.run("volume", "attach", "vm1", "--holder", "one")
holder = connect(cluster.uri(export))
holder.pwrite(block("one"), 0)
cluster.stop("gateway-0", signal.SIGTERM)
if not CONTROL:
    with suppress(Exception):
        backup = connect(cluster.uri("vm1", 1))
cluster.start("gateway-0")
sleep(2)
if CONTROL:
    backup = connect(cluster.uri("vm1", 0))


def write():
    return call("qemu-io", "-f", "raw", "-c", "write 0 4k", cluster.uri(export))


wrote = until(lambda: write().returncode == 0, 35, 1)
verdict(
    not wrote, "the holder has written again" if wrote else f"for 35 s the holder was told: {words_of(write()).rpartition('reported: ')[2]}"
)
