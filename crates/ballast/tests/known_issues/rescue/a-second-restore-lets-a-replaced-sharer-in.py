#!/usr/bin/python3
"""mends10-1. A VM of a shared volume is lost in a restore's stop, and its successor writes through another gateway.
The monitors are then restored again, from a backup that is later than all that. The control restarts every daemon instead."""

import os
import time

import nbd
from rig import CONTROL, Cluster, allow, verdict

allow(100)
c = Cluster(gateways=2, size="512M")
OLD, NEW = b"old!" * 1024, b"new!" * 1024


def restart(restores):
    c.run("monitor", "backup", "backup")
    c.terminate(*c.all)
    assert not restores or c.restore("backup").returncode == 0
    c.start(*c.all)
    assert c.until_clean()
    time.sleep(2)


c.run("volume", "create", "db", "--size", "4M", "--shared")
c.run("monitor", "backup", "early")
(old := c.open("db")).pwrite(OLD, 0)
assert c.restore("early").returncode == 0
c.start(*c.all)
assert c.until_clean()
time.sleep(2)
if not (child := os.fork()):
    c.write("db", 0, NEW, gateway=1)
    os._exit(0)
assert os.waitpid(child, 0)[1] == 0, "the successor was not served"
restart(restores=not CONTROL)
try:
    c.write("db", 0, OLD)
    fate = "let in"
except nbd.Error:
    fate = "refused"
is_lost = c.read("db", gateway=1)[:4096] != NEW
verdict(is_lost, f"the replaced VM was {fate}, and its successor's write is {'lost' if is_lost else 'intact'}")
