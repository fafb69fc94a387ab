"""tools3-3: after a restore, a rollback bars the only gateway from a volume that never lost a client.

The restore has lost an order that made 65 volumes. With `control` that order makes 64.
"""

import shutil
import signal
import sys
from pathlib import Path

import nbd
from rig import Cluster, until, verdict

cluster = Cluster(1, 1, 3, "--faults")
cluster.run("monitor", "backup", "backup")
cluster.run("volume", "create", "lost", "--size", "1M", "--count", 64 if "control" in sys.argv else 65)
for name in cluster.gateways + cluster.nodes + cluster.monitors:
    cluster.stop(name, number=signal.SIGTERM)
for name in cluster.monitors:
    shutil.rmtree(cluster.all[name]["state"])
for name in cluster.nodes:
    Path(name).write_text(cluster.run("node", "inventory", f"c/config/{name}.toml"))
advice = cluster.run("monitor", "restore", "c/config/monitor-0.toml", "backup", *cluster.nodes)
for name in cluster.all:
    cluster.start(name)
assert until(lambda: cluster.attempt("volume", "create", "probe", "--size", "1M").returncode == 0, 60)
assert until(lambda: cluster.status()["gateways"][0]["up"], 60)
if "'*'" in advice + cluster.run("status"):
    cluster.run("volume", "forget-guests", "*")
cluster.run("volume", "create", "new", "--size", "1M")
cluster.run("snapshot", "create", "new@one")
cluster.run("snapshot", "rollback", "new@one", "--yes")
try:
    nbd.NBD().connect_uri(cluster.uri("new"))
except nbd.Error as error:
    assert "policy" in str(error), error
    verdict(True, "a volume that nobody has opened is refused, and nothing advised forget-guests '*'")
verdict(False, "the new volume opens")
