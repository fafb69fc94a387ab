#!/usr/bin/python3
"""The monitors come back on an old state, and a guest connects before a node tells them so. The operator stops every
monitor and puts the true state back, as the runbook says. The gateway goes on with the old monitors' grant, so the
guest's acknowledged writes go to a layer that a rollback has discarded.

With the argument `restore`, the wrong state is that of a restore which is given up, and the gateway then hangs.
The control restarts the gateway together with the monitors."""

import os
import sys
import time

import nbd
from rig import IS_CONTROL, MIB, Cluster, differing, finish, isolate, wait_for, within

isolate()
c = Cluster()
monitors, nodes = c.names("monitor"), c.names("node")
first, second, third = (os.urandom(4 * MIB) for _ in range(3))
c.do("volume", "create", "db", "--size", "4M")
c.write("db", 0, first)
c.do("snapshot", "create", "db@monday")
c.write("db", 0, second)
time.sleep(1)
c.save_monitors("old")
c.do("monitor", "backup", "backup")
c.until_clean()
c.do("snapshot", "rollback", "db@monday", "--yes")
c.stop("gateway-0")  # Any restart of the gateway since the image will do.
c.start("gateway-0")
assert wait_for(lambda: within(10, lambda: c.read("db")) == first), "the rollback did not show"
time.sleep(2)

c.kill(*c.all)
c.forget_markers()
c.save_monitors("true")
if "restore" in sys.argv:
    assert c.restore("backup").returncode == 0
else:
    c.put_monitors("old")
c.start(*monitors, "gateway-0")
guest = wait_for(lambda: isinstance(it := within(15, lambda: c.open("db")), nbd.NBD) and it, 20, 0.2)
if "restore" not in sys.argv:
    c.start(*nodes)
    assert c.is_outdated(), "the monitors were not found to be outdated"

restarted = monitors + ["gateway-0"] * IS_CONTROL
c.stop(*restarted)
c.put_monitors("true")
c.start(*restarted, *nodes * ("restore" in sys.argv))
assert c.until_clean(), "the cluster did not come back"
time.sleep(5)
if not guest or within(10, lambda: guest.pwrite(third, 0) or True) is not True:
    c.do("volume", "forget-guests", "db")
    if within(60, lambda: c.write("db", 0, third) or True) is not True:
        finish(True, f"a new client's write has had no answer for 60 s, and status says {c.status()['health']}")
else:
    guest.shutdown()
time.sleep(3)
wrong = differing(c.read("db"), third)[0]
finish(wrong, f"the true state was back, and the cluster was {c.status()['health']}; {wrong} of 1024 blocks written after that are lost")
