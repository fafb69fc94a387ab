#!/usr/bin/python3
"""The newest image, node-2's, is damaged, so the operator salvages node-0, whose older image is sound. The command says that
node-0's copies count, but takes node-2's and overwrites node-0's. In the control, node-2's damaged image is as old as the others."""

import os
import time

from damage import blocks_of, spoil, try_read
from rig import IS_CONTROL, MIB, Cluster, finish, isolate

isolate(110)
c = Cluster(size="256M")
nodes, monday, tuesday = c.names("node"), os.urandom(MIB // 4), os.urandom(MIB // 4)
c.do("volume", "create", "db", "--size", "4M")


def image(*names):
    time.sleep(2)
    for name in names:
        c.save_disk(name, f"{name}.image")


c.write("db", 0, monday)
image(*nodes)
c.write("db", 0, tuesday)
if not IS_CONTROL:
    image("node-2")
c.write("db", 3 * MIB, os.urandom(MIB))
time.sleep(2)
c.kill(*nodes)
time.sleep(2)
for name in nodes:
    c.put_disk(name, f"{name}.image")
assert spoil(c, "node-2", blocks_of(monday + tuesday))
c.start(*nodes)
assert c.until(lambda it: len(it["salvageable"]) == 3), "status asks for no salvage"
done = c.run("node", "salvage", "node-0", "--yes")
said = (done.stdout + done.stderr).strip()
if done.returncode:
    finish(False, f"the salvage was refused: {said}")
c.until_clean(20)
time.sleep(3)
handle = c.open("db")
got = [try_read(handle, at, seconds=1) for at in range(0, len(monday), 4096)]
wrong, failed = sum(it != block for it, block in zip(got, blocks_of(monday), strict=True)), got.count("EIO")
finish(wrong, f"it said {said!r}, and {wrong} of the 64 blocks that node-0 had whole are gone ({failed} give EIO)")
