#!/usr/bin/python3
"""tools4-4: a gateway renews its credential after a backup, and is revoked to keep its machine out. After a restore,
`credential reinstate` says that it is a member again, but it stays shut out. In the control the backup follows the renewal."""

import os

from rig import IS_CONTROL, MIB, Cluster, finish, isolate, wait_for, within

isolate(150)
c = Cluster(gateways=2)
c.do("volume", "create", "vm", "--size", "4M")
c.write("vm", 0, data := os.urandom(4 * MIB))
c.do("monitor", "backup", "backup")
c.do("credential", "renew-daemons")
if IS_CONTROL:
    c.do("monitor", "backup", "backup")
c.do("credential", "revoke", "gateway-1")
assert c.restore("backup").returncode == 0
c.start(*c.all)
assert c.until(lambda it: it["groups"]["clean"] == it["groups"]["total"])
done = c.run("credential", "reinstate", "gateway-1")
if done.returncode:
    assert "credential issue" in done.stderr, done.stderr
    finish(False, f"reinstate was refused: {done.stderr.strip()}")
is_served = wait_for(lambda: within(5, lambda: c.read("vm", 1)) == data, 30, 1)
if not is_served:
    print(c.do("credential", "list"), c.do("gateway", "list"), c.log("gateway-1")[-400:])
again = c.run("credential", "reinstate", "gateway-1").stderr.strip()
finish(not is_served, f"reinstate said {done.stdout.strip()!r}. The gateway serves: {is_served}. A second reinstate says {again!r}")
