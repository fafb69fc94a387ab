#!/usr/bin/python3
"""mends7-5. Under release 0.2, which is in $OLD_BALLAST, a volume changes hands in good order and is then shared. Two VMs use it
during `upgrade finish`. After a restore of a backup from just before that, both should be served.
The control takes the backup just after it."""

import time

import nbd
from rig import BALLAST, CONTROL, OLD_BALLAST, Cluster, allow, verdict

allow(110)
c = Cluster(gateways=2, size="512M", program=OLD_BALLAST)


def is_refused(gateway):
    try:
        c.write("db", 0, bytes(512), gateway)
    except nbd.Error:
        return True
    return False


c.run("volume", "create", "db", "--size", "4M")
for gateway in 0, 1:
    c.write("db", 0, b"a" * 512, gateway)
    time.sleep(1)
c.run("volume", "share", "db")
c.terminate(*c.all)
c.program = BALLAST
c.start(*c.all)
assert c.until_clean()
for sharer in (sharers := [c.open("db", 0), c.open("db", 1)]):
    sharer.pwrite(b"b" * 512, 0)
c.run("monitor", "backup", "backup")
c.run("upgrade", "finish", "--yes")
if CONTROL:
    c.run("monitor", "backup", "backup")
assert c.restore("backup").returncode == 0
c.start(*c.all)
assert c.until_clean()
refused = sum(map(is_refused, (0, 1)))
verdict(refused, f"{refused} of {len(sharers)} rightful sharers were refused")
