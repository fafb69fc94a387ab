#!/usr/bin/python3
"""mends7-5. Under release 0.2, which is in $OLD_BALLAST, a volume changes hands in good order and is then shared. Two VMs use it
during `upgrade finish`. After a restore of a backup from just before that, both should be served.
The control takes the backup just after it."""

import os
import time

import nbd
import rig
from rig import IS_CONTROL, Cluster, finish, isolate

isolate(110)
new, rig.BALLAST = rig.BALLAST, os.environ["OLD_BALLAST"]
c = Cluster(gateways=2)


def is_refused(gateway):
    try:
        c.write("db", 0, bytes(512), gateway)
    except nbd.Error:
        return True
    return False


c.do("volume", "create", "db", "--size", "4M")
for gateway in 0, 1:
    c.write("db", 0, b"a" * 512, gateway)
    time.sleep(1)
c.do("volume", "share", "db")
c.stop(*c.all)
rig.BALLAST = new
for daemon in c.all.values():
    daemon["argv"][0] = new
c.start(*c.all)
assert c.until_clean()
for sharer in (sharers := [c.open("db", 0), c.open("db", 1)]):
    sharer.pwrite(b"b" * 512, 0)
c.do("monitor", "backup", "backup")
c.do("upgrade", "finish", "--yes")
if IS_CONTROL:
    c.do("monitor", "backup", "backup")
assert c.restore("backup").returncode == 0
c.start(*c.all)
assert c.until_clean()
refused = sum(map(is_refused, (0, 1)))
finish(refused, f"{refused} of {len(sharers)} rightful sharers were refused")
