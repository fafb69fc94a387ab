#!/usr/bin/python3
"""A node misses one write to each chunk of 32 MiB, and the other two then lose their pages of checksums. The returning node has
the right bytes of every other block, but its catch-up keeps only so many of their checksums. `accept-old` then says that
every copy of the rest is damaged. The control does the same with 4 MiB."""

import os
import time

from damage import BLOCK, spoil_checksums, try_read
from rig import CONTROL, KIB, MIB, Cluster, allow, verdict

allow(118)
c = Cluster(size="256M")
assert c.status()["nodes"][0]["capacity_bytes"] == 815 * 256 * KIB, "the disk's layout has changed"
data = os.urandom((4 if CONTROL else 32) * MIB)
chunks = range(0, len(data), 4 * MIB)
c.run("volume", "create", "db", "--size", len(data))
c.write("db", 0, data)
time.sleep(3)
assert c.until_clean()
c.kill("node-2")
for at in chunks:
    c.write("db", at, data[at:at + BLOCK])
time.sleep(3)
c.kill("node-0", "node-1")
for name in ("node-0", "node-1"):
    spoil_checksums(c, name)
c.start(*c.names("node"))
time.sleep(12)
for at in chunks:
    done = c.attempt("volume", "accept-old", "db", at, "--length", "4M", "--yes")
    print((done.stdout + done.stderr).strip())
guest, blocks = c.open("db"), range(0, len(data), BLOCK)
lost = sum(try_read(guest, at) != data[at:at + BLOCK] for at in blocks)
verdict(lost, f"node-2 came back with all {len(blocks)} blocks, and after accept-old {lost} of them are still lost")
