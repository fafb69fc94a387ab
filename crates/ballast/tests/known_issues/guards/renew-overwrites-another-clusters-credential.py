#!/usr/bin/python3
"""guards-8. An operator of two clusters runs `credential renew FILE` on the second one's admin credential, while --cluster names the
first. That should be refused.

With `revoke-old` that option is added. With `control` the file is the first cluster's own.
"""

import os
import shutil
import sys

from deployed import Cluster
from rig import BALLAST, CONTROL, DIR, call, say, sleep, until, verdict, words_of

cluster = Cluster(nodes=0, gateways=0)
assert call(BALLAST, "init", "--dir", "second", "--failure-domain", "host", "--monitor", "127.1.0.9").returncode == 0
shutil.copytree("second/monitors/monitor-0", "monitor-9")
os.rename("monitor-9/monitor-0.toml", cluster.config("monitor-9"))
cluster.edit("monitor-9", "^state = .*\ndashboard = .*", 'state = "state"')
cluster.start("monitor-9")


def ask_second():
    return call(BALLAST, "--cluster", "second", "token", "list")


assert until(lambda: ask_second().returncode == 0, 30)
file = cluster.admin if CONTROL else DIR / "second/credentials/admin.pem"
say("renew:", words_of(cluster.attempt("credential", "renew", file, *["--revoke-old"] * ("revoke-old" in sys.argv))).replace(str(DIR), "."))
sleep(1)
first, second = cluster.attempt("token", "list"), ask_second()
crosses = cluster.as_holder("second/credentials/admin.pem", "token", "node").returncode == 0
verdict(
    first.returncode or second.returncode or crosses,
    f"the second cluster's admin.pem {'no longer opens' if second.returncode else 'opens'} it, and is {'an' if crosses else 'no'} "
    f"admin of the first; "
    f"the first one's own {'is refused: ' + words_of(first) if first.returncode else 'works'}",
)
