#!/usr/bin/python3
"""A VM loses its connection in a gateway's restart, and its successor writes through the same gateway, so it is refused.
Then the monitors are restored from a backup that is older than both. The control takes the backup just before the restore.
With `later`, the VM is lost in the restore's own stop, and is replaced afterwards.
With `tcp`, that is how they connect. With `forgetful`, the gateway loses its shared memory in the restore."""

import os
import sys
from pathlib import Path

import nbd
from rig import CONTROL, Cluster, allow, verdict

allow(100)
c = Cluster(size="512M")
c.uses_tcp = "tcp" in sys.argv
OLD, NEW = b"old!" * 1024, b"new!" * 1024


def in_another_process(work):
    if not (child := os.fork()):
        os._exit(int(bool(work())))
    code = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
    assert code in (0, 1), "the successor was not served"
    return code


def old_vm_gets_in():
    try:
        c.write("db", 0, OLD)
    except nbd.Error:
        return False
    return True


def replace():
    in_another_process(lambda: c.write("db", 0, NEW))


c.run("volume", "create", "db", "--size", "4M")
c.run("monitor", "backup", "backup")
(old := c.open("db")).pwrite(OLD, 0)
if "later" not in sys.argv:
    c.kill("gateway-0")
    c.start("gateway-0")
    assert c.until(lambda it: it["gateways"][0]["up"] and not it["gateways"][0]["open_volumes"])
    replace()
    assert not old_vm_gets_in(), "the replaced VM was let in even before the restore"
if CONTROL:
    c.run("monitor", "backup", "backup")
assert c.restore("backup").returncode == 0
if "forgetful" in sys.argv:
    [it.unlink() for it in Path("/dev/shm").glob("ballast-*/*-clients-*")]
c.start(*c.all)
assert c.until_clean()
if "later" in sys.argv:
    replace()
got_in = old_vm_gets_in()
is_lost = in_another_process(lambda: c.read("db")[:4096] != NEW)
verdict(is_lost, f"the replaced VM was {'let in' if got_in else 'refused'}, and its successor's write is {'lost' if is_lost else 'intact'}")
