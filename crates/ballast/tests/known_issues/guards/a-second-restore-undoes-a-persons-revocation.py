#!/usr/bin/python3
"""mends10-3. A restore forgets Bob's credential. He is revoked by name, and refused. Then the same backup is restored again.
The runbook says that a restore keeps revocations.

With `control` he is revoked by serial number.
"""

from deployed import Cluster
from restoring import restore
from rig import CONTROL, verdict, words_of

cluster = Cluster()
cluster.make_volume("vm1", "tenant")
cluster.run("monitor", "backup", "backup")
serial = cluster.json("credential", "issue", "admin", "bob", "-o", "bob.pem")["serial"]
restore(cluster, "backup")
cluster.run("credential", "revoke", *(["--serial", serial] if CONTROL else ["bob", "--role", "admin"]))
assert cluster.as_holder("bob.pem", "volume", "list").returncode != 0
restore(cluster, "backup")
deleted = cluster.as_holder("bob.pem", "volume", "delete", "vm1", "--yes")
verdict(deleted.returncode == 0, f"the revoked admin's `volume delete` says: {words_of(deleted)[:120]}")
