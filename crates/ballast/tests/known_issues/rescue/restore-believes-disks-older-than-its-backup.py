#!/usr/bin/python3
"""Two nodes come back on old images, and the third is gone. The backup has their later marks, but the restore erases
those, and the old data is served with no salvage. The control has no restore, and the groups then wait."""

import os
import time

from rig import IS_CONTROL, MIB, Cluster, finish, isolate

isolate()
c = Cluster()
nodes, left = c.names("node"), ["node-0", "node-1"]
old, new = os.urandom(16 * MIB), os.urandom(16 * MIB)
c.do("volume", "create", "db", "--size", "16M")
c.write("db", 0, old)
c.stop(*nodes)
for name in left:
    c.save_disk(name, f"{name}.old")
c.start(*nodes)
time.sleep(1)
assert c.until_clean(), "the nodes did not come back"
c.write("db", 0, new)
time.sleep(3)
c.do("monitor", "backup", "backup")

c.kill(*c.all)
c.forget_markers()
for name in left:
    c.put_disk(name, f"{name}.old")
if not IS_CONTROL:
    restored = c.restore("backup", "--forget-missing", nodes=left)
    if restored.returncode:
        finish(False, f"the restore refused: {restored.stderr.strip()}")
c.start(*c.names("monitor", "gateway"), *left)
time.sleep(12)
got = c.read_chunks("db", len(new))
wrong = sum(part != new[at : at + len(part)] for at, part in got.items())
finish(wrong, f"with no salvage, {wrong} of 4 reads gave data from before the backup, and {4 - len(got)} waited")
