#!/usr/bin/python3
"""tools5-3. The daemons renew their credentials, and the monitors' old ones are revoked as deploy.md says. The monitors keep the new
ones beside their state, as under the package's units, and lose both. They are then restored as the runbook says, and should come
back. With `control` the old credentials are not revoked."""

import os
import shutil

from rig import IS_CONTROL, Cluster, finish, isolate, wait_for, within

isolate()
c, data = Cluster(), os.urandom(4096)
monitors = c.names("monitor")


def start_monitors():
    for name in monitors:
        os.environ["BALLAST_RENEWED_CREDENTIAL"] = os.path.abspath(f"var/{name}.pem")
        c.start(name)
    del os.environ["BALLAST_RENEWED_CREDENTIAL"]


c.do("volume", "create", "vm", "--size", "4M")
c.write("vm", 0, data)
c.stop(*monitors)
start_monitors()
assert wait_for(lambda: c.run("health").returncode == 0, 40, 0.5)
c.do("credential", "renew-daemons")
for name in [] if IS_CONTROL else monitors:
    old, new = (it["serial"] for it in c.get("credential", "list") if it["name"] == name)
    c.do("credential", "revoke", "--serial", old, "--keep", new)
assert wait_for(lambda: c.run("health").returncode == 0, 40, 0.5)
c.do("monitor", "backup", "backup")

restored = c.restore("backup")
assert restored.returncode == 0, restored.stderr
shutil.rmtree("var")
start_monitors()
c.start(*c.names("node", "gateway"))
if c.until_clean(30) and within(20, lambda: c.read("vm")[:4096]) == data:
    finish(False, "the monitors came back, and the volume reads as it did")
issued = c.run("credential", "issue", "monitor", monitors[0], "-o", "new.pem")
print(c.log(monitors[1]).splitlines()[-1])
said = " ".join((issued.stdout + issued.stderr).split())[:400]
finish(True, f"the restore succeeded, no volume opens, and `credential issue` says {said!r}")
