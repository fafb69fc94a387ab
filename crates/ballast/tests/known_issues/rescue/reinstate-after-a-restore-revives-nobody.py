#!/usr/bin/python3
"""tools4-4: a gateway renews its credential after a backup, and is revoked to keep its machine out. After a restore,
`credential reinstate` says that it is a member again, but it stays shut out. In the control the backup follows the renewal."""

import os

from rig import CONTROL, MIB, Cluster, allow, until, verdict, within

allow(150)
c = Cluster(gateways=2, size="512M")
c.run("volume", "create", "vm", "--size", "4M")
c.write("vm", 0, data := os.urandom(4 * MIB))
c.run("monitor", "backup", "backup")
c.run("credential", "renew-daemons")
if CONTROL:
    c.run("monitor", "backup", "backup")
c.run("credential", "revoke", "gateway-1")
assert c.restore("backup").returncode == 0
c.start(*c.all)
assert c.until(lambda it: it["groups"]["clean"] == it["groups"]["total"])
done = c.attempt("credential", "reinstate", "gateway-1")
if done.returncode:
    assert "credential issue" in done.stderr, done.stderr
    verdict(False, f"reinstate was refused: {done.stderr.strip()}")
is_served = until(lambda: within(5, lambda: c.read("vm", 1)) == data, 30, 1)
if not is_served:
    print(c.run("credential", "list"), c.run("gateway", "list"), c.log("gateway-1")[-400:])
again = c.attempt("credential", "reinstate", "gateway-1").stderr.strip()
verdict(not is_served, f"reinstate said {done.stdout.strip()!r}. The gateway serves: {is_served}. A second reinstate says {again!r}")
