#!/usr/bin/python3
"""tools5-3. The daemons renew their credentials, and the monitors' old ones are revoked as deploy.md says. The monitors keep the new
ones beside their state, as under the package's units, and lose both. They are then restored as the runbook says, and should come
back, if need be in the way that a refusal names. With `control` the old credentials are not revoked."""

import os
import re
import shutil
import tomllib
from pathlib import Path

from rig import CONTROL, Cluster, until, verdict, within

c, data = Cluster(size="512M"), os.urandom(4096)
monitors = c.names("monitor")


def start_monitors():
    for name in monitors:
        os.environ["BALLAST_RENEWED_CREDENTIAL"] = os.path.abspath(f"var/{name}.pem")
        c.start(name)
    del os.environ["BALLAST_RENEWED_CREDENTIAL"]


c.run("volume", "create", "vm", "--size", "4M")
c.write("vm", 0, data)
c.terminate(*monitors)
start_monitors()
assert until(lambda: c.attempt("health").returncode == 0, 40, 0.5)
c.run("credential", "renew-daemons")
for name in [] if CONTROL else monitors:
    old, new = (it["serial"] for it in c.json("credential", "list") if it["name"] == name)
    c.run("credential", "revoke", "--serial", old, "--keep", new)
assert until(lambda: c.attempt("health").returncode == 0, 40, 0.5)
c.run("monitor", "backup", "backup")

restored = c.restore("backup")
shutil.rmtree("var")
if restored.returncode:
    assert "only this monitor under [monitors]" in restored.stderr, restored.stderr
    config, monitors = Path(c.config(monitors[0])), monitors[:1]
    config.write_text(re.sub(r'(?m)^[23] = ".*\n', "", config.read_text()))
    c.restore("backup").check_returncode()
    start_monitors()
    given = config.parent / tomllib.loads(config.read_text())["credential"]
    assert until(lambda: c.attempt("credential", "issue", "monitor", monitors[0], "-o", "new.pem").returncode == 0, 40, 0.5)
    c.terminate(*monitors)
    shutil.copy("new.pem", given)
start_monitors()
c.start(*c.names("node", "gateway"))
if c.until_clean(30) and within(20, lambda: c.read("vm")[:4096]) == data:
    verdict(False, "the monitors came back, and the volume reads as it did")
issued = c.attempt("credential", "issue", "monitor", monitors[0], "-o", "new.pem")
print(c.log(monitors[-1]).splitlines()[-1])
said = " ".join((issued.stdout + issued.stderr).split())[:400]
verdict(True, f"the restore succeeded, no volume opens, and `credential issue` says {said!r}")
