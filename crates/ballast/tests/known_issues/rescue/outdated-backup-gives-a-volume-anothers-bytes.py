#!/usr/bin/python3
"""As outdated-backup-misses-a-rollback.py, but a volume is created while the old monitors have yet to hear a node.
It gets the number of another tenant's later volume, and the restore lets it open.
The control creates it after the restore."""

import os
import time

from rig import IS_CONTROL, MIB, Cluster, differing, finish, isolate

isolate()
c = Cluster()
monitors, nodes = c.names("monitor"), c.names("node")
secret = os.urandom(8 * MIB)
time.sleep(1)
c.save_monitors("old")
c.do("volume", "create", "tenant-a", "--size", "8M")
c.write("tenant-a", 0, secret)
time.sleep(1)

c.kill(*c.all)
c.forget_markers()
c.put_monitors("old")
c.start(*monitors, "gateway-0")
assert c.until(lambda it: True), "the old monitors did not start"
is_made = not IS_CONTROL and c.run("volume", "create", "tenant-b", "--size", "8M").returncode == 0
c.start(*nodes)
assert c.is_outdated(), "the monitors were not found to be outdated"

saved = c.run("monitor", "backup", "--outdated", "outdated.backup")
restored = saved if saved.returncode else c.restore("outdated.backup")
if restored.returncode:
    finish(False, f"it was refused: {restored.stderr.strip()}")
c.start(*c.all)
assert c.until_clean(), "the cluster did not come back"
if not any(it["name"] == "tenant-b" for it in c.get("volume", "list")):
    c.do("volume", "create", "tenant-b", "--size", "8M")
got = c.read("tenant-b")
same = len(secret) // 4096 - differing(got, secret)[0]
finish(any(got), f"tenant-b, which nobody has written, reads {same} of tenant-a's {len(secret) // 4096} blocks")
