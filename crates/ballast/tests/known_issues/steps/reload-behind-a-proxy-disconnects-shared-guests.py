#!/usr/bin/python3 -B
"""A gateway has `behind-proxy = true`, and a shared volume has one NBD client. After a reload it must still be able to write.

With `control`, there is no reload."""

import signal
import time

from rig import BLOCK, CONTROL, Cluster, isolate, until, verdict

cluster, G = Cluster(isolate() + "/c"), "gateway-0"
text = open(cluster.config(G)).read().replace("behind-proxy = false\n", "")
open(cluster.config(G), "w").write("behind-proxy = true\n" + text)
cluster.end(signal.SIGTERM, G), cluster.start(G)
cluster.do("volume", "create", "vm", "--size", "16M"), cluster.do("volume", "share", "vm")
guest = cluster.open("vm")
guest.write(0, b"x" * BLOCK)
if not CONTROL:
    before = cluster.log(G).count(" starting")
    cluster.signal(signal.SIGUSR2, G)
    assert until(lambda: cluster.log(G).count(" starting") > before), "the gateway did not reload"
time.sleep(2)
try:
    guest.write(0, b"y" * BLOCK)
except (OSError, EOFError) as error:
    verdict(True, f"the volume's only client was disconnected at its first write after the reload: {error}")
verdict(False, "the client wrote on")
