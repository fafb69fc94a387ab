#!/usr/bin/python3
"""A machine that shares a volume loses its gateway. Its successor opens the volume through another, which is restarted before the
successor writes. Then the first gateway returns, and the old client should be refused.

With `control`, the second gateway is not restarted. With `restore`, the monitors are restored from an earlier backup instead.
With `newer` as well, the successor comes only after that. With `heard`, a tool uses the first gateway before the successor writes.
"""

import signal
import socket
import sys

import nbd
from rig import CONTROL, Cluster, block, call, patiently, peek, say, verdict


def connect_from(machine: int, gateway: int) -> nbd.NBD:
    call("ip", "address", "add", f"192.0.2.{machine}/32", "dev", "lo")
    host, port = cluster.all[f"gateway-{gateway}"]["nbd"].removeprefix("nbd://").split(":")
    handle = nbd.NBD()
    handle.set_export_name("data")
    handle.connect_socket(socket.create_connection((host, int(port)), source_address=(f"192.0.2.{machine}", 0)).detach())
    return handle


cluster = Cluster(2)
cluster.trust_bare_names()
cluster.run("volume", "create", "data", "--size", "1M", "--shared")
cluster.run("volume", "create", "other", "--size", "1M")
cluster.run("monitor", "backup", "backup")
old = connect_from(1, 0)
old.pwrite(block("old"), 0)
cluster.stop("gateway-0", number=signal.SIGTERM)
if "newer" not in sys.argv:
    successor = patiently(lambda: connect_from(2, 1))
if "restore" in sys.argv:
    cluster.restore("backup").check_returncode()
    cluster.start(*cluster.monitors, *cluster.nodes, "gateway-1")
elif not CONTROL:
    cluster.stop("gateway-1", number=signal.SIGTERM), cluster.start("gateway-1")
successor = patiently(lambda: connect_from(2, 1), 60)
if "heard" in sys.argv:
    cluster.start("gateway-0")
    patiently(lambda: peek(cluster.unix("data")))
successor.pwrite(block("successor"), 0)
if "heard" not in sys.argv:
    cluster.start("gateway-0")
patiently(lambda: peek(cluster.unix("other")))
try:
    connect_from(1, 0).pwrite(block("stale"), 0)
except nbd.Error as error:
    say("the old client was refused:", error.string)
found = peek(cluster.unix("data", 1))
verdict(found != "successor", f"the successor's block reads {found!r}")
