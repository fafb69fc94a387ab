#!/usr/bin/python3
"""k-48. After a restore the monitors know which node has the most of each stranded group. While that node is down,
`status` offers the next, and its salvage takes every group with no word of the better copy, which is then overwritten.
The control leaves the best node up."""

import os
import time

from rig import IS_CONTROL, MIB, Cluster, differing, finish, isolate

isolate()
c = Cluster()
nodes = c.names("node")
old, new = os.urandom(32 * MIB), os.urandom(32 * MIB)
c.do("volume", "create", "db", "--size", "32M")


def image(*names):
    c.stop(*nodes)
    for name in names:
        c.save_disk(name, f"{name}.old")
    c.start(*nodes)
    assert c.until_clean(), "the nodes did not come back"
    time.sleep(2)


c.write("db", 0, old)
image("node-0", "node-1")
c.write("db", 0, new)
image("node-2")
c.do("monitor", "backup", "backup")
c.kill(*nodes)
for name in nodes:
    c.put_disk(name, f"{name}.old")
c.start(*nodes)
assert c.until(lambda it: len(it["salvageable"]) == 3), "the disks were not found to be old"
time.sleep(2)
restored = c.restore("backup")
assert restored.returncode == 0, restored.stderr
c.start(*c.all)
assert c.until(lambda it: it["salvageable"][:1] == ["node-2"] and all(node["state"] == "up" for node in it["nodes"]))
time.sleep(2)
if not IS_CONTROL:
    c.stop("node-2")  # Its host is rebooting.
    assert c.until(lambda it: it["nodes"][2]["state"] == "down")
print(c.run("status").stdout.split("\nmonitors")[0])
offered = c.status()["salvageable"][0]
done = c.run("node", "salvage", offered, "--yes")
print(f"salvage {offered}: {done.stdout}{done.stderr}")
if done.returncode or offered != "node-2" and "node-2" in done.stdout + done.stderr:
    finish(False, "the salvage was refused, or named the better node")
time.sleep(3)
if not IS_CONTROL:
    c.start("node-2")
c.until_clean()
wrong = differing(c.read("db"), new)[0]
finish(wrong, f"after the salvage of {offered}, which status listed first, {wrong} blocks that node-2 held are lost")
