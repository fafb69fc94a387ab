#!/usr/bin/python3
"""core5-2. A clone is flattened while a node is down, and a block then rots on both other nodes. That node has a good copy in the parent.
A read should wait for it and succeed, as it does with `control`, in which the clone is not flattened.

With `crowded`, which is core5-3, 512 earlier blocks of the chunk are lost for good. The block is then not mended at all."""

import os
import sys
import time

import nbd
from damage import BLOCK, blocks_of, outcome, spoil, try_read
from rig import CONTROL, MIB, Cluster, until, verdict

AT = 3 * MIB

c, data, own = Cluster(size="256M"), os.urandom(BLOCK), os.urandom(2 * MIB)
c.run("volume", "create", "image", "--size", "4M")
c.write("image", AT, data)
c.run("snapshot", "create", "image@base")
c.run("volume", "clone", "image@base", "vm")
assert c.until_clean()
time.sleep(2)
c.kill("node-2")
if not CONTROL:
    c.run("volume", "flatten", "vm", "--wait")
guest = c.open("vm")
guest.pwrite(own, 0)
for _ in range(100):  # So that node-2 cannot resume the log, which has the blocks too.
    guest.pwrite(b"z" * MIB, 2 * MIB)
time.sleep(3)
rotten = [data, *blocks_of(own)] if "crowded" in sys.argv else [data]
assert all(spoil(c, node, rotten) for node in ("node-0", "node-1"))
buffer = nbd.Buffer(BLOCK)
read = guest.aio_pread(buffer, AT)
assert outcome(guest, read, 3) == "waits"
c.start("node-2")
answer, answered = outcome(guest, read, 40), time.monotonic()
is_right = until(lambda: try_read(guest, AT) == data, 30)
later = f"it read rightly {time.monotonic() - answered:.1f} s later" if is_right else "it still failed 30 s later"
verdict(buffer.to_bytearray() != data, f"node-2 has a good copy, and the read gave: {answer}; {later}")
