#!/usr/bin/python3
"""guards-9. At `begin`, the operator copies another cluster's authority.pem to the monitors by mistake, and runs `credential
renew-daemons`. No monitor should end.

With `control` the right file is copied.
"""

import re
import shutil

from deployed import Cluster
from rig import BALLAST, CONTROL, DIR, call, say, sleep, verdict, words_of

cluster = Cluster()
assert call(BALLAST, "init", "--dir", "second", "--failure-domain", "host", "--monitor", "127.1.0.9").returncode == 0
cluster.run("credential", "replace-authority", "begin")
for name in cluster.monitors:
    shutil.copy(cluster.key if CONTROL else "second/credentials/authority.pem", DIR / name / "authority.pem")
say("renew:", words_of(cluster.attempt("credential", "renew", cluster.admin)).replace(str(DIR), "."))
say("renew-daemons:", words_of(cluster.attempt("credential", "renew-daemons"))[:300])


def crashed():
    return [it for it in cluster.monitors if not cluster.is_alive(it) and "panicked" in cluster.log(it)]


if not (first := crashed()):
    verdict(False, "no monitor has crashed")
say(" ".join(re.search("panicked.*\n.*", cluster.log(first[0]))[0].split())[:250])
cluster.start(*first)
sleep(15)
verdict(True, f"{len(first)} of 3 monitors panicked, and {len(crashed())} are dead again 15 s after a restart")
