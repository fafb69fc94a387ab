#!/usr/bin/python3
"""core4-2. Every node's host loses power, and comes back with another address. The nodes should serve after about 5 s of silence. With
`control` only one of them moves. With `orderly` the whole cluster is shut down, and started again."""

import sys
import time
from pathlib import Path

from rig import CONTROL, Cluster, verdict

c = Cluster(size="256M")
c.run("volume", "create", "vm", "--size", "4M")
nodes = c.names("node")
if "orderly" in sys.argv:
    stopped = nodes + c.names("monitor")
    c.terminate(*nodes)
    c.terminate(*stopped)
else:
    c.kill(*(stopped := nodes))
for marker in Path("/dev/shm").glob("*/*-node-*"):
    marker.unlink()
for node in nodes[:1] if CONTROL else nodes:
    config = Path(c.config(node))
    config.write_text(config.read_text().replace("127.2.0.", "127.2.1."))
c.start(*stopped)
began = time.monotonic()
time.sleep(2)
is_clean = c.until_clean(40)
leaders = sum(c.log(name).count("monitor: leading") for name in c.names("monitor"))
state = "serve" if is_clean else "are still down"
verdict(not is_clean, f"the nodes {state} after {time.monotonic() - began:.0f} s, and there have been {leaders} leaders")
