#!/usr/bin/python3
"""A volume has had a snapshot taken and been rolled back to it, up to 4,200 times, with only the latest snapshot kept. Then an
increment that is cut short is imported.

The import should be refused or undone, or the remedy that is given should open the volume. With `control`, there are 100 rounds.
"""

import os
import subprocess
from pathlib import Path

from rig import BALLAST, CONTROL, Cluster, connect, patiently, peek, poke, say, verdict, words_of

cluster = Cluster(1)
cluster.run("volume", "create", "db", "--size", "16M")
poke(cluster.uri("db"), "kept")
for rounds in range(100 if CONTROL else 4200):
    cluster.run("snapshot", "create", "db@base")
    rolled = cluster.attempt("snapshot", "rollback", "db@base", "--yes")
    cluster.run("snapshot", "delete", "db@base", "--yes")
    if rolled.returncode:
        say(f"after {rounds} rounds:", words_of(rolled))
        break
    rounds % 500 or say(rounds, "rounds")
cluster.run("snapshot", "create", "db@base")
cluster.run("volume", "create", "twin", "--size", "16M")
poke(cluster.uri("twin"), "kept")
cluster.run("snapshot", "create", "twin@base")
handle = connect(cluster.uri("twin"))
handle.pwrite(os.urandom(12 << 20), 0), handle.shutdown()
cluster.run("snapshot", "create", "twin@next")
cluster.run("snapshot", "export", "twin@next", "stream", "--from", "twin@base")
imported = subprocess.run(
    [BALLAST, "--cluster", "c", "snapshot", "import", "-", "db"], input=Path("stream").read_bytes()[: 10 << 20], capture_output=True
)
say("import:", imported.stderr.decode().strip())
assert imported.returncode and b"Usage" not in imported.stderr
try:
    found = patiently(lambda: peek(cluster.uri("db")), 3)
except Exception:
    remedy = cluster.attempt("snapshot", "rollback", "db@base", "--yes")
    if remedy.returncode:
        verdict(True, f"the volume stays closed, and its remedy says: {words_of(remedy)}")
    found = peek(cluster.uri("db"))
verdict(found != "kept", f"the volume opens, and holds {found[:8]!r}")
