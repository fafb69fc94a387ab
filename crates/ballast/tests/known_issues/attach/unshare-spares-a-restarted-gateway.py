#!/usr/bin/python3
"""An idle qemu-io loses its gateway, which restarts at once. Its successor writes the shared volume through another gateway, and closes it.
Then the volume is unshared, which should bar the gateway that has lost a client.

With `control`, the gateway restarts only after the successor has written.
"""

import subprocess

from rig import CONTROL, Cluster, block, connect, peek, say, sleep, spawn, until, verdict

cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "--size", "1M", "--shared")
options = f"driver=nbd,server.type=unix,server.path={cluster.all['gateway-0']['nbd_socket']},export=vm1,reconnect-delay=10"
old = spawn("old", "qemu-io", "--image-opts", options, stdin=subprocess.PIPE)
assert until(lambda: cluster.json("volume", "info", "vm1")["open_on"], 10)
sleep(0.5)
cluster.stop("gateway-0")
if not CONTROL:
    cluster.start("gateway-0"), sleep(1)
new = connect(cluster.uri("vm1", 1))
new.pwrite(block("new"), 0)
new.shutdown()
if CONTROL:
    cluster.start("gateway-0")
sleep(2)
say(cluster.run("volume", "unshare", "vm1"))
old.communicate(b"write -P 88 0 4k\n", 60)
found = peek(cluster.uri("vm1", 1))[:8]
verdict(found != "new", f"after the lost client's write, the successor's block holds {found!r}")
