#!/usr/bin/python3
"""guards-1. The signing key is replaced as deploy.md says. While the daemons renew at `switch`, the monitors are slow to answer: they
stall for 0.9 s, five times over.
No daemon should be revoked, and the replacement should finish.

With `leader` only the leader stalls, for 0.3 s at a time. With `many` there is no stall, and the cluster has 100 gateways. That holds.
With `control` there is no stall.
"""

import re
import signal
import sys

from deployed import Cluster, meanwhile
from rig import BALLAST, CONTROL, block, say, sleep, spawn, until, verdict, words_of

cluster = Cluster(gateways=100 if "many" in sys.argv else 1)
if "many" not in sys.argv:
    # A daemon looks for orders every 2 s from its start, and real ones do not all start together.
    cluster.restart_each()
cluster.make_volume("vm1", "tenant")
tenant = cluster.open("vm1")
tenant.pwrite(block("tenant"), 0)
cluster.replace("begin")
cluster.run("credential", "replace-authority", "switch")
cluster.hand_out("switch")
cluster.run("credential", "renew", cluster.admin)
slow = [cluster.running[it["name"]] for it in cluster.status()["monitors"] if it["state"] == "leader" or "leader" not in sys.argv]


def count_orders():
    return cluster.run("events").count("is to renew")


before = count_orders()
renewal = spawn("renew-daemons", BALLAST, "--cluster", cluster.dir, "credential", "renew-daemons")
until(lambda: count_orders() > before, 2, 0.01)
for stall in [] if CONTROL or "many" in sys.argv else [0.3] * 15 if "leader" in sys.argv else [0.9] * 5:
    for number, seconds in (signal.SIGSTOP, stall), (signal.SIGCONT, 0.005):
        [it.send_signal(number) for it in slow], sleep(seconds)
renewal.wait(100)
say("renew-daemons:", " ".join(cluster.log("renew-daemons").split()))
sleep(5)
logs = "".join(map(cluster.log, cluster.running))
accused = [
    name
    for name in cluster.running
    if re.search(rf'{name}( has |" detail=")asked twice|credential of {name} \S+ \S+ has been revoked', logs)
]
written = []
meanwhile(lambda: written.append(tenant.pwrite(block("later"), 4096))).join(15)
finished = cluster.attempt("credential", "replace-authority", "finish")
say("finish:", words_of(finished)[:200] if finished.returncode else "accepted")
say("health:", words_of(cluster.attempt("health"))[:400])
for name in cluster.monitors:
    cluster.terminate(name), cluster.start(name), sleep(4)
    say(f"health after a restart of {name}:", words_of(cluster.attempt("health"))[:300])
has_quorum = until(lambda: cluster.attempt("credential", "withdraw-tokens").returncode == 0, 30)
verdict(
    accused,
    f"{len(accused)} of {len(cluster.running)} daemons were taken for thieves or revoked {accused[:7]}, `finish` is "
    f"{'refused' if finished.returncode else 'accepted'}, a tenant's write was {'confirmed' if written else 'not confirmed in 15 s'}, "
    f"and after a restart of each monitor there is {'a' if has_quorum else 'no'} quorum",
)
