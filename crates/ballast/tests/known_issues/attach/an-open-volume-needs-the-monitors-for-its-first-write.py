#!/usr/bin/python3
"""A gateway is killed under a VM, which is started again on another. It has opened its volume and read it when every monitor stops.

Open volumes should work with every monitor down. With `control`, the first VM closes the volume before its gateway is killed.
"""

from rig import CONTROL, Cluster, Later, block, connect, sleep, verdict

cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "--size", "64M")
old = connect(cluster.uri("vm1", 0))
old.pwrite(block("one"), 0)
if CONTROL:
    old.shutdown(), sleep(1)
cluster.stop("gateway-0")
new = connect(cluster.uri("vm1", 1))
assert bytes(new.pread(4096, 0)) == block("one")
sleep(5)
for it in cluster.monitors:
    cluster.stop(it)
assert bytes(new.pread(4096, 0)) == block("one")
result = Later(lambda: new.pwrite(block("two"), 0) or "ended").wait(35)
verdict(result != "ended", f"with every monitor down, a write to the open volume has {result or 'not ended after 35 s'}")
