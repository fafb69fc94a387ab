#!/usr/bin/python3
"""mends10-2. Alice lost a laptop once, so she was revoked by name and given another credential. After a backup she renews that one.
The monitors are restored. The runbook says that credentials issued after the backup still work.

With `control` she has never been revoked.
"""

from deployed import Cluster
from restoring import restore
from rig import CONTROL, verdict, words_of

cluster = Cluster()
cluster.run("credential", "issue", "admin", "alice", "-o", "alice.pem")
if not CONTROL:
    cluster.run("credential", "revoke", "alice")
    cluster.run("credential", "issue", "admin", "alice", "-o", "alice.pem")
cluster.run("monitor", "backup", "backup")
cluster.run("credential", "renew", "alice.pem", "--revoke-old")
assert cluster.as_holder("alice.pem", "volume", "list").returncode == 0
restore(cluster, "backup")
listed = cluster.as_holder("alice.pem", "volume", "list")
verdict(listed.returncode != 0, f"with a credential that nobody has revoked, `volume list` says: {words_of(listed)[:120]}")
