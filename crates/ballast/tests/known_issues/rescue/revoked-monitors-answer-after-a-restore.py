#!/usr/bin/python3
"""Two monitors of three seem gone, so the backup is restored on the third alone, and the two are revoked, as removed
monitors should be. Their machines then boot. Being revoked, they never hear that they have been superseded, so they make a
quorum of their own, and commands ask them first. The control does not revoke them."""

import os
import re
import sys
import time

from rig import IS_CONTROL, MIB, Cluster, finish, isolate, within

isolate(110)
c = Cluster()
gone = ["monitor-0", "monitor-1"]
c.do("volume", "create", "db", "--size", "8M")
c.write("db", 0, b"1" * MIB)
c.do("snapshot", "create", "db@good")
c.write("db", 0, b"2" * MIB)
time.sleep(1)
c.do("monitor", "backup", "backup")
c.kill(*gone)
c.save_monitors("old")

config = c.config("monitor-2")
text = re.sub(r"(?m)^[12] = .*\n", "", open(config).read())
open(config, "w").write(text)
restored = c.restore("backup", monitor="monitor-2")
assert restored.returncode == 0, restored.stderr
c.start("monitor-2", *c.names("node", "gateway"))
assert c.until_clean(), "the cluster did not come back"
c.do("volume", "forget-guests", "db")
c.do("volume", "create", "later", "--size", "8M")
if not IS_CONTROL:
    for name in gone:
        c.do("credential", "revoke", name)

for name in gone:
    os.rename(f"{name}.old", c.all[name]["state"])
c.start(*gone)
time.sleep(8)

wrong = []
listed = c.run("volume", "list")
if listed.returncode == 0 and "later" not in listed.stdout:
    wrong.append("`volume list` lacks a confirmed volume")
rollback = c.run("snapshot", "rollback", "db@good", "--yes")
snapshot = c.run("snapshot", "create", "db@new")
if rollback.returncode == 0 and c.read("db")[:MIB] != b"1" * MIB:
    wrong.append("a confirmed rollback changed nothing")
if snapshot.returncode == 0 and not isinstance(within(10, lambda: c.read("db@new")), bytes):
    wrong.append("a confirmed snapshot does not exist")
for it in (listed, rollback, snapshot, c.run("status")):
    print(it.args[3:], it.returncode, (it.stdout + it.stderr).strip()[:600], file=sys.stderr)
finish(wrong, "; ".join(wrong) or "no command was answered by the monitors from before the restore")
