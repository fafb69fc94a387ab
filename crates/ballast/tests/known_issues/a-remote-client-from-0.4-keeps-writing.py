#!/usr/bin/python3
"""Two machines write bare names under release 0.4, which $OLD_BALLAST names. One comes through its gateway's reload, and the other
connects again before `upgrade finish`. Both should write when they reconnect after that, and a third machine should only read."""

import os
import signal
import socket

import nbd
from rig import BALLAST, DIR, Cluster, block, call, patiently, peek, sleep, until, verdict


def open_from(machine, name):
    call("ip", "address", "add", f"192.0.2.{machine}/32", "dev", "lo")
    host, port = cluster.all["gateway-0"]["nbd"].removeprefix("nbd://").split(":")
    handle = nbd.NBD()
    handle.set_export_name(name)
    handle.connect_socket(socket.create_connection((host, int(port)), source_address=(f"192.0.2.{machine}", 0)).detach())
    return handle


cluster, program = Cluster(1, program=os.environ["OLD_BALLAST"]), DIR / "installed"
cluster.run("volume", "create", "kept", "back", "new", "--size", "1M")
program.symlink_to(cluster.program)
cluster.terminate("gateway-0"), cluster.start("gateway-0", program=program)
(kept := patiently(lambda: open_from(1, "kept"))).pwrite(block("old"), 0)
cluster.program = BALLAST
for name in cluster.monitors + cluster.nodes:
    cluster.terminate(name), cluster.start(name), sleep(1)
program.unlink(), program.symlink_to(BALLAST)
cluster.send("gateway-0", signal.SIGUSR2)
assert until(lambda: "trust-bare-names" in cluster.log("gateway-0"), 60), "the log does not name the client that came through"
kept.pwrite(block("reloaded"), 0)
(back := patiently(lambda: open_from(2, "back"))).pwrite(block("old"), 0)
assert until(lambda: cluster.attempt("upgrade", "finish", "--yes").returncode == 0, 60)
cluster.kill("gateway-0"), cluster.start("gateway-0")
patiently(lambda: peek(cluster.unix("new")))
handles = [open_from(1, "kept"), open_from(2, "back"), open_from(3, "new"), open_from(1, "new")]
rights = [not it.is_read_only() for it in handles]
[it.pwrite(block("after"), 0) for it in handles if not it.is_read_only()]
verdict(rights != [True, True, False, False], f"they may write: {rights}")
