#!/usr/bin/python3
"""With `trust-disks on`, two monitors of three go on after a power cut, so one old disk is enough to forget a confirmed
order. The runbook says that the setting is wrong only if two disks have gone back together.
The control leaves the setting off, and the monitors then wait for the third."""

import shutil
import time

import nbd
from rig import IS_CONTROL, Cluster, finish, isolate, within

isolate()
c = Cluster(gateways=2)
c.do("config", "set", "trust-disks", "off" if IS_CONTROL else "on")
c.do("volume", "create", "db", "--size", "4M")
time.sleep(2)
c.stop("monitor-2")  # It is down for a while, and keeps its disk.
assert c.until(lambda it: True)
time.sleep(2)
c.save_monitors("old")
assert c.until(lambda it: True)
c.do("volume", "grant", "db", "gateway-1")
assert isinstance(within(10, lambda: c.open("db", 0)), nbd.Error), "the grant had no effect"

c.kill(*c.all)
c.forget_markers()
shutil.rmtree(c.all["monitor-1"]["state"])
shutil.copytree("monitor-1.old", c.all["monitor-1"]["state"])  # The only disk that goes back.
c.start(*[name for name in c.all if name != "monitor-0"])
went_on = c.until(lambda it: True, 20)
c.start("monitor-0")
assert c.until(lambda it: all(m["state"] in ("leader", "follower") for m in it["monitors"])), "the monitors did not come back"
assert c.until_clean(), "the cluster did not come back"
grant, is_open = c.get("volume", "info", "db")["granted_to"], isinstance(within(10, lambda: c.open("db", 0)), nbd.NBD)
finish(
    is_open,
    f"two monitors {'went on' if went_on else 'waited'}; with all three back the grant is {grant}, and gateway-0 "
    f"{'opens' if is_open else 'is refused'} the volume",
)
