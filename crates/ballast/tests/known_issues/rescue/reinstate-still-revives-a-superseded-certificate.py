#!/usr/bin/python3
"""mends22-2. The monitors are backed up while a gateway is revoked. It is reinstated, renews its credential, and is revoked again.
After a restore, `credential reinstate` should take it back or be refused. With `control` nothing is renewed."""

import os

from rig import CONTROL, MIB, Cluster, allow, until, verdict, within

allow(150)
c = Cluster(gateways=2, size="512M")
c.run("volume", "create", "vm", "--size", "4M")
c.write("vm", 0, data := os.urandom(4 * MIB))
c.run("credential", "revoke", "gateway-1")
c.run("monitor", "backup", "backup")
c.run("credential", "reinstate", "gateway-1")
c.terminate("gateway-1"), c.start("gateway-1")
assert c.until_clean()
if not CONTROL:
    c.run("credential", "renew-daemons")
c.run("credential", "revoke", "gateway-1")
assert c.restore("backup").returncode == 0
c.start(*c.all)
assert c.until(lambda it: it["groups"]["clean"] == it["groups"]["total"])
done = c.attempt("credential", "reinstate", "gateway-1")
if done.returncode:
    assert "credential issue" in done.stderr, done.stderr
    verdict(False, f"reinstate was refused: {done.stderr.strip()}")
is_served = until(lambda: within(5, lambda: c.read("vm", 1)) == data, 30, 1)
verdict(not is_served, f"reinstate said {done.stdout.strip()!r}. The gateway serves: {is_served}")
