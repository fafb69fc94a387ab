#!/usr/bin/python3
"""A gateway is named after its machine, and nothing stops a monitor there from having that name too. The steps of "Replace a
monitor" then revoke the gateway as well, and its VMs lose their disks. The control gives the monitor another name."""

import time

from rig import BALLAST, CONTROL, Cluster, allow, verdict, within

allow(110)
c = Cluster(size="512M")
name = "spare" if CONTROL else "gateway-0"
added = c.attempt("monitor", "add", name, "127.1.0.9", "--state-dir", f"{c.dir}/states")
if added.returncode:
    verdict(False, f"the name was refused: {added.stderr.strip()}")
c.all["added"] = {"role": "added", "argv": [BALLAST, "daemon", "monitor", f"{c.dir}/monitors/{name}/{name}.toml"]}
c.start("added")
assert c.until(lambda it: sum(m["state"] in ("leader", "follower") for m in it["monitors"]) == 4), "the monitor did not join"
c.run("volume", "create", "vm", "--size", "8M")
guest = c.open("vm")
guest.pwrite(b"1" * 4096, 0)

c.run("monitor", "remove", name)
c.terminate("added")
revoked = c.attempt("credential", "revoke", name)
time.sleep(7)
outcome = within(20, lambda: guest.pwrite(b"2" * 4096, 0) or "written")
said = (revoked.stdout + revoked.stderr).strip()
verdict(outcome != "written", f"`credential revoke` said {said!r}, and the VM's next write gave: {outcome or 'no answer in 20 s'}")
