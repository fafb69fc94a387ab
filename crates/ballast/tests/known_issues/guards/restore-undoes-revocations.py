#!/usr/bin/python3
"""guards-15. An admin and a gateway are revoked after the monitors' backup, and the monitors are restored as the runbook says under
"Lost quorum". Both should stay revoked.

With `control` the backup is taken after the revocations.
"""

import re
import shutil

from rig import CONTROL, DIR, Cluster, sleep, until, verdict, words_of

cluster = Cluster(gateways=2)
cluster.make_volume("vm1", "tenant")
cluster.run("credential", "issue", "admin", "former", "-o", "former.pem")
cluster.run("monitor", "backup", "backup")
for name in "former", cluster.gateways.pop():
    cluster.run("credential", "revoke", name)
if CONTROL:
    cluster.run("monitor", "backup", "backup")
sleep(3)


def issues():
    return cluster.as_holder("former.pem", "credential", "issue", "admin", "another", "-o", "another.pem").returncode == 0


assert not issues() and not cluster.peek("vm1", "gateway-1"), "the revocations never took effect"
cluster.stop(*cluster.running)
for name in cluster.monitors:
    shutil.rmtree(DIR / name / "state")
for name in cluster.nodes:
    (DIR / f"{name}.json").write_text(cluster.run("node", "inventory", cluster.config(name)))
advice = cluster.run("monitor", "restore", cluster.config("monitor-0"), "backup", *[f"{it}.json" for it in cluster.nodes])
cluster.start(*cluster.running)
cluster.settle()
is_told = re.search("revo[kc]", advice + words_of(cluster.attempt("status")))
is_admin, read = issues(), until(lambda: cluster.peek("vm1", "gateway-1"), 15, 0.5)
verdict(
    is_admin or read,
    f"the revoked admin {'issues a new admin credential' if is_admin else 'is refused'}, the revoked gateway reads {read!r}, "
    f"and the restore and `status` {'mention' if is_told else 'say nothing of'} revocations",
)
