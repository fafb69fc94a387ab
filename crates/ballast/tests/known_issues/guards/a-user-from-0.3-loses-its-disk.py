#!/usr/bin/python3
"""k-67. Under release 0.3, a user in no group of Ballast's has a volume open on loopback. It should be able to connect again after the
upgrades to 0.4 and to this release, and a restart of its gateway, while another such user should not.
"""

import os
import signal
import subprocess

from deployed import Cluster
from rig import BALLAST, DIR, call, until, verdict


def install(program):
    (DIR / "next").symlink_to(program), (DIR / "next").rename(DIR / "ballast")


def qemu_io(user):
    return ["setpriv", f"--reuid={user}", "--regid=65534", "--clear-groups", "qemu-io", "-r", "-f", "raw", "nbd://127.0.0.1/vm1"]


def reads(user):
    return "tenant" in call(*qemu_io(user), "-c", "read -v 0 512").stdout


install(os.environ["OLD_BALLAST"])
cluster = Cluster(program=DIR / "ballast")
cluster.make_volume("vm1", "tenant")
cluster.terminate("gateway-0"), cluster.edit("gateway-0", "^lanes = 1", 'lanes = 1\nnbd = "127.0.0.1:10809"'), cluster.start("gateway-0")
assert until(lambda: cluster.peek("vm1"), 60)
guest = subprocess.Popen(qemu_io(4711), stdin=subprocess.PIPE, stdout=subprocess.PIPE)
assert guest.stdout.read(7) == b"qemu-io"

for program in os.environ["BALLAST_0_4"], BALLAST:
    install(program)
    for name in cluster.monitors + cluster.nodes:
        cluster.terminate(name), cluster.start(name), cluster.settle()
    cluster.running["gateway-0"].send_signal(signal.SIGUSR2)
    assert until(lambda: cluster.attempt("upgrade", "finish", "--yes").returncode == 0, 60), cluster.attempt("upgrade", "finish", "--yes")
cluster.terminate("gateway-0"), cluster.start("gateway-0")
assert until(lambda: cluster.peek("vm1"), 60)
served = [user for user in (4711, 4712) if reads(user)]
verdict(served != [4711], f"the users that are served after the upgrade are {served}")
