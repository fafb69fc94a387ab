#!/usr/bin/python3
"""A VM is lost with the monitors. After the restore its successor writes through another gateway, which should bar the
first. It does not if the volume was renamed after the backup. With the argument `twice`, the volume keeps its name, and
the bar is forgotten when the same backup is restored again. The control has neither."""

import sys
import time

import nbd
from rig import IS_CONTROL, Cluster, finish, isolate, within

isolate()
c = Cluster(gateways=2)
is_twice = "twice" in sys.argv and not IS_CONTROL
is_renamed = "twice" not in sys.argv and not IS_CONTROL
c.do("volume", "create", "staging" if is_renamed else "db", "--size", "4M")
c.do("monitor", "backup", "backup")
if is_renamed:
    c.do("volume", "rename", "staging", "db")
old_vm = c.open("db", 0)  # This process goes on running, as a VM that reconnects would.
old_vm.pwrite(b"1" * 4096, 0)
time.sleep(1)


def restore():
    restored = c.restore("backup")
    if restored.returncode:
        finish(False, f"the restore refused: {restored.stderr.strip()}")
    c.start(*c.all)
    assert c.until_clean(), "the cluster did not come back"


restore()
for volume in c.get("volume", "list"):
    if volume["name"] != "db":
        c.do("volume", "rename", volume["name"], "db")
c.write("db", 0, b"2" * 4096, 1)
time.sleep(2)
if is_twice:
    assert isinstance(within(20, lambda: c.open("db", 0)), nbd.Error), "the first gateway was not barred"
    restore()
outcome = within(20, lambda: c.write("db", 0, b"3" * 4096, 0) or "written")
if outcome != "written":
    finish(False, f"the replaced VM was kept out: {outcome}")
finish(True, f"the replaced VM was let in, and its successor's block now begins with {c.read('db', 0)[:4]}")
