#!/usr/bin/python3
"""k-7: qemu-io loses its gateway, and its successor writes the shared volume through another. Then the first gateway returns.

The old client's waiting write should be refused. With `control`, the volume is not shared.
"""

from rig import CONTROL, Cluster, block, connect, peek, sleep, spawn, until, verdict

cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "--size", "1M", *([] if CONTROL else ["--shared"]))
options = f"driver=nbd,server.type=unix,server.path={cluster.all['gateway-0']['nbd_socket']},export=vm1,reconnect-delay=20"
old = spawn("old", "qemu-io", "--image-opts", options, "-c", "read 0 4k", "-c", "sleep 3000", "-c", "write -P 88 0 4k")
assert until(lambda: cluster.json("volume", "info", "vm1")["open_on"], 10)
sleep(0.5)
cluster.stop("gateway-0")
new = connect(cluster.uri("vm1", 1))
new.pwrite(block("new"), 0)
new.shutdown()
cluster.start("gateway-0")
old.wait(60)
found = peek(cluster.uri("vm1", 1))[:8]
verdict(found != "new", f"the first block holds {found!r}")
