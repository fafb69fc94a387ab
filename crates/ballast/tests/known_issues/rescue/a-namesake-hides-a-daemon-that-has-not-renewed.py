#!/usr/bin/python3
"""tools5-1. A gateway has the name of a monitor. The signing key is replaced as deploy.md says, but the gateway is not given
`switch.secret`. `renew-daemons` should fail and `finish` be refused, as they are with `control`, whose gateway has another name.
Otherwise the restart that ends the procedure shuts the gateway out."""

import os
import time

from rig import BALLAST, CONTROL, Cluster, verdict, within

c, name = Cluster(size="512M"), "hypervisor" if CONTROL else "monitor-0"
c.run("join", c.run("token", "gateway").strip(), "--name", name, "--config-dir", os.path.abspath("etc"), "--address", "127.3.0.9")
c.run("volume", "create", "vm", "--size", "8M")
os.symlink(os.path.abspath("etc/nbd.sock"), f"{c.dir}/gateway-9.sock")
c.all["joined"] = {"role": "joined", "argv": [BALLAST, "daemon", "gateway", os.path.abspath(f"etc/{name}.toml")]}
c.start("joined")
assert c.until(lambda it: sum(gateway["up"] for gateway in it["gateways"]) == 2), "the gateway did not start"
time.sleep(3)
guest = c.open("vm", 9)
guest.pwrite(b"1" * 4096, 0)


def step(which):
    """Returns how the step ended, and then how `renew-daemons` did."""
    if (done := c.attempt("credential", "replace-authority", which)).returncode:
        return done, None
    c.run("credential", "renew", f"{c.dir}/credentials/admin.pem")
    renewed = c.attempt("credential", "renew-daemons")
    print(f"{which}:", (renewed.stdout + renewed.stderr).strip())
    return done, renewed


assert step("begin")[1].returncode == 0
_, renewed = step("switch")
last, _ = step("finish")
print(last.stderr.strip())
guest.shutdown()
c.terminate("joined")
c.start("joined")
time.sleep(3)
is_served = within(10, lambda: c.read("vm", 9)[:4096]) == b"1" * 4096
verdict(
    not renewed.returncode or not last.returncode,
    f"with a running gateway that could not renew, `renew-daemons` {'failed' if renewed.returncode else 'passed'} and "
    f"`finish` {'was refused' if last.returncode else 'passed'}; after a restart it {'serves' if is_served else 'is shut out'}",
)
