#!/usr/bin/python3
"""Under release 0.2, qemu-io loses its gateway, and a successor writes the volume through another and is shut down. The cluster then
takes the step to this release.
With `third`, a second successor has written through a third gateway, and has the volume open as the cluster stops.

The old client should be barred. With `control`, the one successor has the volume open as the cluster stops.
"""

import os
import signal
import sys

from rig import BALLAST, CONTROL, Cluster, block, connect, patiently, peek, poke, sleep, spawn, until, verdict

cluster = Cluster(3, program=os.environ["OLD_BALLAST"])
cluster.run("volume", "create", "vm1", "--size", "1M")
options = f"driver=nbd,server.type=unix,server.path={cluster.all['gateway-0']['nbd_socket']},export=vm1,reconnect-delay=15"
old = spawn("old", "qemu-io", "--image-opts", options, "-c", "write -P 79 0 4k", "-c", "sleep 3000", "-c", "write -P 88 0 4k")
assert until(lambda: cluster.json("volume", "info", "vm1")["open_on"], 10)
sleep(1)
old.send_signal(signal.SIGSTOP), cluster.stop("gateway-0")
last = 2 if "third" in sys.argv and not CONTROL else 1
for gateway in range(1, last + 1):
    patiently(lambda: poke(cluster.uri("vm1", gateway), "new")), sleep(1)
if CONTROL or last == 2:
    successor = connect(cluster.uri("vm1", last))
    successor.pwrite(block("new"), 0)
cluster.stop(*cluster.monitors, number=signal.SIGTERM), cluster.stop(*cluster.all, number=signal.SIGTERM)
cluster.program = BALLAST
cluster.start(*cluster.all)
assert until(cluster.is_clean, 60)
assert "unfinished" in sys.argv or until(lambda: cluster.attempt("upgrade", "finish", "--yes").returncode == 0, 30)
patiently(lambda: poke(cluster.uri("vm1", last), "newer")), sleep(1)
old.send_signal(signal.SIGCONT), old.wait(60)
found = patiently(lambda: peek(cluster.uri(cluster.run("volume", "attach", "vm1", "--holder", "check", "--force"), 1)))[:8]
verdict(found != "newer", f"the successor wrote 'newer' after the step, and the block holds {found!r}")
