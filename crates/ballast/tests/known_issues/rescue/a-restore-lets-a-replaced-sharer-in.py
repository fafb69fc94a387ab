#!/usr/bin/python3
"""mends7-1. A VM of a shared volume loses its connection in a gateway's restart. Its successor writes through another gateway, so it is
refused. Then the monitors are restored from a backup that is older than both.
With `later`, the VM is lost in the restore's own stop, and is replaced afterwards. The control restarts every daemon with no restore."""

import os
import sys
import time

import nbd
from rig import CONTROL, Cluster, allow, verdict

allow(100)
c = Cluster(gateways=2, size="512M")
OLD, NEW = b"old!" * 1024, b"new!" * 1024


def old_vm_gets_in():
    try:
        c.write("db", 0, OLD)
    except nbd.Error:
        return False
    return True


def replace():
    time.sleep(2)
    if not (child := os.fork()):
        c.write("db", 0, NEW, gateway=1)
        os._exit(0)
    assert os.waitpid(child, 0)[1] == 0, "the successor was not served"


c.run("volume", "create", "db", "--size", "4M", "--shared")
c.run("monitor", "backup", "backup")
(old := c.open("db")).pwrite(OLD, 0)
if "later" not in sys.argv:
    c.kill("gateway-0")
    c.start("gateway-0")
    assert c.until(lambda it: it["gateways"][0]["up"] and not it["gateways"][0]["open_volumes"])
    replace()
    if old_vm_gets_in():
        verdict(True, "the replaced VM was let in even before the restore")
if CONTROL:
    c.terminate(*c.all)
else:
    assert c.restore("backup").returncode == 0
c.start(*c.all)
assert c.until_clean()
if "later" in sys.argv:
    replace()
got_in = old_vm_gets_in()
is_lost = c.read("db", gateway=1)[:4096] != NEW
verdict(is_lost, f"the replaced VM was {'let in' if got_in else 'refused'}, and its successor's write is {'lost' if is_lost else 'intact'}")
