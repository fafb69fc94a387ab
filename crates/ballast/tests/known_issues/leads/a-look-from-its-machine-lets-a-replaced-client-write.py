#!/usr/bin/python3
"""A client on one machine loses its gateway. A tool on that machine then reads the volume and leaves, and a successor on a different
machine writes. The old client comes back, and should be refused.

With `shared`, the volume is shared and the successor uses another gateway. With `failover`, there is no tool, and both clients go to
the other gateway, as by a name with two addresses. With `control`, there is no tool.
"""

import socket
import sys
from contextlib import suppress

import nbd
from rig import CONTROL, Cluster, block, call, patiently, peek, sleep, verdict


def open_from(machine, gateway):
    call("ip", "address", "add", f"192.0.2.{machine}/32", "dev", "lo")
    host, port = cluster.all[f"gateway-{gateway}"]["nbd"].removeprefix("nbd://").split(":")
    handle = nbd.NBD()
    handle.set_export_name("vm1")
    handle.connect_socket(socket.create_connection((host, int(port)), source_address=(f"192.0.2.{machine}", 0)).detach())
    return handle


is_shared, fails_over = "shared" in sys.argv, "failover" in sys.argv and not CONTROL
cluster = Cluster(2)
cluster.trust_bare_names()
cluster.run("volume", "create", "vm1", "--size", "1M", *["--shared"] * is_shared)
cluster.run("volume", "create", "other", "--size", "1M")
old = open_from(1, 0)
old.pwrite(block("old"), 0)
cluster.stop("gateway-0"), cluster.start("gateway-0")
patiently(lambda: peek(cluster.unix("other")))
if not CONTROL and not fails_over:
    tool = open_from(1, 0)
    tool.pread(4096, 0), tool.shutdown(), sleep(0.5)
successor = patiently(lambda: open_from(2, int(is_shared or fails_over)))
successor.pwrite(block("successor"), 0)
with suppress(nbd.Error):
    open_from(1, int(fails_over)).pwrite(block("stale"), 0)
found = bytes(successor.pread(4096, 0)).rstrip(b"\0").decode()
verdict(found != "successor", f"the successor's block reads {found!r}")
