#!/usr/bin/python3
"""mends16-1. An admin is revoked by name (or with `serial`, by number) while every node is down. If that is called done, a restore
should not let the admin back in. With `control` the nodes stay up."""

import sys

from deployed import Cluster
from restoring import restore
from rig import CONTROL, verdict, words_of

cluster = Cluster()
cluster.run("credential", "issue", "admin", "alice", "-o", "alice.pem")
serial = next(it["serial"] for it in cluster.json("credential", "list") if it["name"] == "alice")
cluster.run("monitor", "backup", "backup")
if not CONTROL:
    cluster.terminate(*cluster.nodes)
revoked = cluster.attempt("credential", "revoke", *(["--serial", serial] if "serial" in sys.argv else ["alice"]))
assert cluster.as_holder("alice.pem", "volume", "list").returncode != 0, words_of(revoked)
restore(cluster, "backup")
is_back = cluster.as_holder("alice.pem", "volume", "create", "hers", "--size", "1M").returncode == 0
verdict(revoked.returncode == 0 and is_back, f"revoke exits {revoked.returncode} ({words_of(revoked)[:70]}); she is back: {is_back}")
