#!/usr/bin/python3
"""`node remove` says "with credentials revoked" of a node that joined after the monitors' backup, and revokes nothing.
The control makes the backup after the join."""

import os

from rig import BALLAST, IS_CONTROL, MIB, Cluster, finish, isolate

isolate(110)
c = Cluster()
c.config = lambda name: c.all[name]["argv"][-1]
NAME, FILES = "store1-a", os.path.abspath("etc")
c.do("monitor", "backup", "backup")
with open("a.img", "w") as disk:
    disk.truncate(512 * MIB)
token = c.do("token", "node").split()[-1]
c.do("join", token, "--disk", "a.img", "--sparse", "--host", "store1", "--address", "127.9.0.1", "--config-dir", FILES)
c.all[NAME] = {"role": "node", "argv": [BALLAST, "daemon", "node", f"{FILES}/{NAME}.toml"]}
c.start(NAME)
assert c.until(lambda it: len(it["nodes"]) == 4) and c.until_clean(), "the node did not join"
serials = {it["serial"] for it in c.get("credential", "list") if it["name"] == NAME}
if IS_CONTROL:
    c.do("monitor", "backup", "backup")
restored = c.restore("backup")
assert restored.returncode == 0, restored.stderr
c.start(*c.all)
assert c.until_clean(), "the cluster did not come back"

c.do("node", "drain", NAME, "--wait")
c.stop(NAME)
said = c.do("node", "remove", NAME).strip()
left = serials - {it["serial"] for it in c.get("credential", "list") if it["revoked"]}
finish(left and "credentials revoked" in said, f"it said {said!r}, and {len(left)} of {len(serials)} certificates are not revoked")
