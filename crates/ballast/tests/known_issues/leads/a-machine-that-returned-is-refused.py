#!/usr/bin/python3
"""A client on another machine loses its gateway, connects again, writes, and leaves in good order. A second machine then writes the volume
and leaves too. A new client on the first machine should be served, since nobody has been replaced.

With `shared`, the volume is shared. With `control`, the gateway is not restarted.
"""

import signal
import socket
import sys

import nbd
from rig import CONTROL, Cluster, block, call, patiently, peek, sleep, verdict


def write_from(machine):
    call("ip", "address", "add", f"192.0.2.{machine}/32", "dev", "lo")
    host, port = cluster.all["gateway-0"]["nbd"].removeprefix("nbd://").split(":")
    handle = nbd.NBD()
    handle.set_export_name("vm1")
    handle.connect_socket(socket.create_connection((host, int(port)), source_address=(f"192.0.2.{machine}", 0)).detach())
    handle.pwrite(block(str(machine)), 0)
    return handle


cluster = Cluster(1)
cluster.trust_bare_names()
cluster.run("volume", "create", "vm1", "--size", "1M", *["--shared"] * ("shared" in sys.argv))
cluster.run("volume", "create", "other", "--size", "1M")
first = write_from(1)
if not CONTROL:
    cluster.stop("gateway-0", number=signal.SIGTERM), cluster.start("gateway-0")
    patiently(lambda: peek(cluster.unix("other")))
    first = patiently(lambda: write_from(1))
sleep(1), first.shutdown(), sleep(1)
write_from(2).shutdown(), sleep(1)
try:
    write_from(1)
except nbd.Error as error:
    verdict(True, f"the first machine's new client was refused: {error.string}")
verdict(False, "the first machine's new client was served")
