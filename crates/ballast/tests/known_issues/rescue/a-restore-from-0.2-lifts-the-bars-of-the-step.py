#!/usr/bin/python3
"""A VM is replaced under release 0.2, which is in $OLD_BALLAST, and is shut out after the step and `upgrade finish`.
A restore from a backup of 0.2 that is older than the replacement lets it in. The control takes that backup after the replacement."""


import nbd
from rig import BALLAST, CONTROL, OLD_BALLAST, Cluster, allow, verdict

allow(110)
c = Cluster(gateways=2, size="512M", program=OLD_BALLAST)
OLD, NEW = b"old!" * 1024, b"new!" * 1024


def old_vm_gets_in():
    try:
        handle = c.open("db")
        before = handle.pread(4096, 0)
        handle.pwrite(OLD, 0)
        return before == NEW and handle.pread(4096, 0) == OLD
    except nbd.Error:
        return False


c.run("volume", "create", "db", "--size", "4M")
(old := c.open("db")).pwrite(OLD, 0)
c.run("monitor", "backup", "backup")
c.kill("gateway-0")
(successor := c.open("db", 1)).pwrite(NEW, 0)
if CONTROL:
    c.run("monitor", "backup", "backup")

c.terminate(*c.all)
c.program = BALLAST
c.start(*c.all)
assert c.until_clean()
c.run("upgrade", "finish", "--yes")
c.write("db", 0, NEW, 1)
assert not old_vm_gets_in(), "the replaced VM was let in even before the restore"

assert c.restore("backup").returncode == 0
c.start(*c.all)
assert c.until_clean()
got_in = old_vm_gets_in()
verdict(got_in, "the replaced VM has overwritten its successor's block" if got_in else "the replaced VM was refused")
