#!/usr/bin/python3
"""Two machines share a volume over NBD through one gateway. That is stopped, and both go on to a second gateway.
Nobody has been replaced, so both should be served.

With `control`, the first does not write until the second has connected. With `kill`, the gateway is killed.
"""

import signal
import socket
import sys

import nbd
from rig import CONTROL, Cluster, block, call, patiently, verdict


def connect_from(machine, gateway):
    call("ip", "address", "add", f"192.0.2.{machine}/32", "dev", "lo")
    host, port = cluster.all[f"gateway-{gateway}"]["nbd"].removeprefix("nbd://").split(":")
    handle = nbd.NBD()
    handle.set_export_name("data")
    handle.connect_socket(socket.create_connection((host, int(port)), source_address=(f"192.0.2.{machine}", 0)).detach())
    return handle


cluster = Cluster(2)
cluster.trust_bare_names()
cluster.run("volume", "create", "data", "--size", "1M", "--shared")
both = [connect_from(it, 0) for it in (1, 2)]
[it.pwrite(block("before"), 0) for it in both]
cluster.stop("gateway-0", number=signal.SIGKILL if "kill" in sys.argv else signal.SIGTERM)
first = patiently(lambda: connect_from(1, 1))
if not CONTROL:
    first.pwrite(block("first"), 0)
try:
    patiently(lambda: connect_from(2, 1), 10).pwrite(block("second"), 4096)
except nbd.Error as error:
    verdict(True, f"the second machine was refused: {error.string}")
verdict(False, "both machines were served")
