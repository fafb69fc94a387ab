#!/usr/bin/python3
"""core4-1. A block is lost in a snapshot, and the guest writes it again. The new bytes rot on two nodes while the third is down. A read
should wait for that node, as it does with `control`, in which the snapshot has lost nothing."""

import os
import time

from damage import BLOCK, spoil, try_read
from rig import CONTROL, Cluster, verdict, within

c, old, new = Cluster(size="256M"), os.urandom(BLOCK), os.urandom(BLOCK)
c.run("volume", "create", "vm", "--size", "4M")
guest = c.open("vm")
guest.pwrite(old, 0)
c.run("snapshot", "create", "vm@monday")
time.sleep(3)
if not CONTROL:
    assert all(spoil(c, node, [old]) for node in c.names("node"))
    assert try_read(guest, 0) != old
guest.pwrite(new, 0)
time.sleep(3)
c.kill("node-2")
time.sleep(1)
assert all(spoil(c, node, [new]) for node in ("node-0", "node-1"))
answer = within(10, lambda: guest.pread(BLOCK, 0))
verdict(answer is not None, "the read waits for node-2" if answer is None else f"node-2 has a good copy, and the read gave: {answer}")
