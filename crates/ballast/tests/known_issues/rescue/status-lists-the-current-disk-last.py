#!/usr/bin/python3
"""After a power cut, node-0 and node-1 return on disks that have gone back a little, and go on without node-2 by `trust-disks`.
The gateway's proofs stop them. node-2 returns with every write, but the others have an entry of a later interval, so `status`
lists it last. The control leaves the setting off, so they wait for node-2."""

import os
import signal
import time

from rig import CONTROL, KIB, MIB, Cluster, allow, verdict

allow(110)
c = Cluster(size="256M")
nodes, monitors, new, chunks = c.names("node"), c.names("monitor"), os.urandom(64 * KIB), range(0, 64 * MIB, 4 * MIB)
if not CONTROL:
    c.run("config", "set", "trust-disks", "on")
c.run("volume", "create", "db", "--size", "64M")
handle = c.open("db")
for at in chunks:
    handle.pwrite(b"o" * 4096, at)
time.sleep(2)
for name in monitors:
    c.send(name, signal.SIGSTOP)
for name in nodes[:2]:
    c.save_disk(name, f"{name}.image")
for at in chunks:
    handle.pwrite(new, at)
c.kill(*nodes, *monitors)
c.forget_markers()
for name in nodes[:2]:
    c.put_disk(name, f"{name}.image")
c.start(*monitors, *nodes[:2])
assert c.until(lambda it: [node["state"] for node in it["nodes"]] == ["up", "up", "down"])
time.sleep(6)
c.start("node-2")
assert c.until(lambda it: it["nodes"][2]["state"] == "up")
time.sleep(4)
listed = c.status()["salvageable"]
for name in listed[:1]:
    c.run("node", "salvage", name, "--yes")
assert c.until_clean()
wrong = sum(handle.pread(len(new), at) != new for at in chunks)
verdict(wrong, f"status listed {', '.join(listed) or 'nobody'}; following it lost {wrong} of the 16 confirmed writes that node-2 had")
