#!/usr/bin/python3
"""The monitors come back on an old state, and gain some epochs before a node tells them so. The regular backup job then
replaces the last backup of the true state. The control runs the job before they have gained any."""

import os
import time

from rig import IS_CONTROL, MIB, Cluster, finish, isolate

isolate()
c = Cluster(gateways=4)
time.sleep(1)
c.save_monitors("old")
c.until_clean()
c.do("volume", "create", "db", "--size", "4M")
c.write("db", 0, os.urandom(4 * MIB))
c.do("monitor", "backup", "backup")
before = open("backup", "rb").read()
print("the backup is of epoch", c.status()["epoch"])

c.kill(*c.all)
c.forget_markers()
c.put_monitors("old")
c.start(*c.names("monitor"))
if not IS_CONTROL:
    for name in c.names("gateway"):
        time.sleep(2)
        c.start(name)
    time.sleep(2)
done = c.run("monitor", "backup", "backup")
is_replaced = open("backup", "rb").read() != before
finish(is_replaced, f"the only backup that knew of db was {'replaced' if is_replaced else 'kept'}: {(done.stdout + done.stderr).strip()}")
