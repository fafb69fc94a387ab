#!/usr/bin/python3
"""k-101. A guest migrates from A to B, to C and back to B without writing. A is detached, but the detaches of B and C come late. B then
writes, and C's QEMU is resumed by mistake.

B's first write should have ended C's attachment. With `control`, the guest goes on to D in place of B.
"""

from rig import CONTROL, Cluster, Later, block, connect, patiently, peek, say, sleep, verdict

cluster = Cluster(4)
cluster.run("volume", "create", "vm1", "--size", "64M")


def arrive(host, *mode):
    return connect(cluster.uri(cluster.run("volume", "attach", "vm1", "--holder", f"vm1@host{host}", *mode), host))


a = arrive(0)
a.pwrite(block("first"), 0)
b = arrive(1, "--migrating")
a.shutdown()
c = arrive(2, "--migrating")
b.shutdown()
cluster.run("volume", "detach", "vm1", "--holder", "vm1@host0")
last = arrive(3 if CONTROL else 1, "--migrating")
last.pwrite(block("newest"), 0)
say("after the guest's write:", cluster.attachments("vm1"))
sleep(1)
Later(lambda: c.pwrite(block("stale"), 0)).wait(10)
writer = next(it for it in cluster.json("volume", "info", "vm1")["attachments"] if it["state"] == "writer")
found = patiently(lambda: peek(cluster.uri(writer["export"], int(writer["gateway"][-1]))))
verdict(found != "newest", f"the block holds {found!r}, and the volume is with {writer['holder']}")
