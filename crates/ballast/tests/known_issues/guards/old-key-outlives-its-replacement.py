#!/usr/bin/python3
"""guards-4. One monitor's machine is down during `finish`, and so keeps the authority.pem of `switch`. Every command succeeds, the
monitor returns, and every daemon is restarted.
A credential of the old key should open nothing then, or else some command should say that the replacement is incomplete.

With `control` the monitor is given the last file before it returns.
"""

from deployed import Cluster
from rig import CONTROL, DIR, say, sleep, until, verdict, words_of

cluster = Cluster()
cluster.make_volume("vm1", "tenant")
cluster.run("credential", "issue", "admin", "former", "-o", "former.pem")
cluster.replace("begin")
cluster.run("credential", "renew", "former.pem")
cluster.replace("switch")
cluster.terminate("monitor-0")
assert until(lambda: (it := cluster.status()) and it["monitors"][0]["state"] not in ("leader", "follower"), 30)
if (finished := cluster.attempt("credential", "replace-authority", "finish")).returncode:
    verdict(False, f"`finish` is refused: {words_of(finished)}")
cluster.hand_out("finish", cluster.monitors[0 if CONTROL else 1 :])
say("renew-daemons:", words_of(first := cluster.renew_all()))
cluster.start("monitor-0"), cluster.settle(), sleep(6)
say("renew-daemons, with every daemon up:", words_of(second := cluster.attempt("credential", "renew-daemons")))
cluster.restart_each()
is_healthy = until(lambda: cluster.attempt("health").returncode == 0, 20, 0.5)
say("health:", words_of(cluster.attempt("health")))
trusting = [name for name in cluster.running if (DIR / name / f"{name}.pem").read_text().count("BEGIN CERTIFICATE") > 2]
deleted = cluster.as_holder("former.pem", "volume", "delete", "vm1", "--yes")
verdict(
    deleted.returncode == 0 and is_healthy and first.returncode == second.returncode == 0,
    f"{len(trusting)} of {len(cluster.running)} daemons trust the old key, and its admin's `volume delete` says: {words_of(deleted)[:120]}",
)
