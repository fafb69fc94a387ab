#!/usr/bin/python3
"""qemu-io loses its gateway while it is idle. The gateway comes back, and a successor opens the same bare name there, writes, and stays
connected.
Then the old client wakes and reconnects. Both use the Unix socket, on which the gateway knows each by its process.

The old client's write should be refused. With `control`, the successor uses another gateway.
"""

import signal

from rig import CONTROL, Cluster, block, connect, patiently, sleep, spawn, until, verdict

cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "--size", "1M")
options = f"driver=nbd,server.type=unix,server.path={cluster.all['gateway-0']['nbd_socket']},export=vm1,reconnect-delay=10"
old = spawn("old", "qemu-io", "--image-opts", options, "-c", "write -P 79 0 4k", "-c", "sleep 3000", "-c", "write -P 88 0 4k")
assert until(lambda: cluster.json("volume", "info", "vm1")["open_on"], 10)
sleep(1)
old.send_signal(signal.SIGSTOP)
cluster.stop("gateway-0"), cluster.start("gateway-0")
successor = patiently(lambda: connect(cluster.unix("vm1", int(CONTROL))))
successor.pwrite(block("new"), 0)
old.send_signal(signal.SIGCONT)
old.wait(60)
found = bytes(successor.pread(4096, 0)).rstrip(b"\0")[:8].decode()
verdict(found != "new", f"the successor wrote 'new', and reads {found!r}")
