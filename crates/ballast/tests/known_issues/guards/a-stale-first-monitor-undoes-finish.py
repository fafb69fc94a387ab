#!/usr/bin/python3
"""mends7-2. The first monitor's machine is down while the file of `finish` is handed out, and is back before anybody renews.
Every command succeeds, and every daemon is restarted.
A credential of the old key should open nothing then, or else some command should say that the replacement is incomplete.

With `control` it is the last monitor that misses the file.
"""

from deployed import Cluster
from rig import CONTROL, DIR, verdict, words_of

cluster = Cluster()
cluster.make_volume("vm1", "tenant")
cluster.run("credential", "issue", "admin", "former", "-o", "former.pem")
cluster.replace("begin")
cluster.run("credential", "renew", "former.pem")
cluster.replace("switch")
cluster.run("credential", "replace-authority", "finish")
cluster.terminate(stale := cluster.monitors[-1 if CONTROL else 0])
cluster.hand_out("finish", [name for name in cluster.monitors if name != stale])
cluster.start(stale), cluster.settle()
for words in ("renew", cluster.admin), ("renew-daemons",):
    if (done := cluster.attempt("credential", *words)).returncode:
        verdict(False, f"`{words[0]}` fails: {words_of(done)}")
cluster.restart_each()
trusting = [name for name in cluster.running if (DIR / name / f"{name}.pem").read_text().count("BEGIN CERTIFICATE") > 2]
deleted = cluster.as_holder("former.pem", "volume", "delete", "vm1", "--yes")
verdict(
    deleted.returncode == 0,
    f"{len(trusting)} of {len(cluster.running)} daemons trust the old key, and its admin's `volume delete` says: {words_of(deleted)[:120]}",
)
