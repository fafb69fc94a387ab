#!/usr/bin/python3
"""A migration's source reads a block and overwrites it. A copy of the old bytes waits on the target, as it should.
Then the source's connection is reset. Before it reconnects, a reader of the bare name, such as a backup, leaves the source's gateway.

The copy should go on waiting, and the source should get its volume back. With `control`, the reader leaves before the reset.
"""

import socket
import struct

import nbd
from rig import CONTROL, Cluster, Later, block, connect, peek, sleep, verdict

cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "--size", "1M")
export = cluster.run("volume", "attach", "vm1", "--holder", "source")


def connect_source():
    link, handle = cluster.from_afar(0), nbd.NBD()
    link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    handle.set_export_name(export), handle.connect_socket(link.detach())
    return handle


source = connect_source()
source.pwrite(block("old"), 0)
reader = connect(cluster.uri("vm1", 0))
target = connect(cluster.uri(cluster.run("volume", "attach", "vm1", "--holder", "target", "--migrating"), 1))
sleep(0.5)
copied = bytes(source.pread(4096, 0))
source.pwrite(block("new"), 0)
sleep(0.5)
copy = Later(lambda: target.pwrite(copied, 0) or "written")
assert copy.wait(2) != "written", "the copy did not even wait for a connected source"
if CONTROL:
    reader.shutdown(), sleep(0.3)
del source
sleep(0.3)
if not CONTROL:
    reader.shutdown()
outcome = copy.wait(3) or "still waiting"
try:
    found, fate = bytes(connect_source().pread(4096, 0)).rstrip(b"\0").decode(), "is served again"
except nbd.Error:
    found, fate = peek(cluster.uri("vm1", 1)), "is refused"
verdict(found != "new", f"the stale copy is {outcome}, the source {fate}, and the block holds {found!r}")
