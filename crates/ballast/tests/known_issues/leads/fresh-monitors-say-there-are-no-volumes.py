#!/usr/bin/python3
"""Every monitor's machine is installed afresh, with its old files. The operator has a copy of the cluster's directory from before its
first command.
A node with a blank disk reaches them before the two that have the data.

`volume list` should be refused. With `control`, that node keeps its disk.
"""

import json
import os
import shutil
from pathlib import Path

from rig import CONTROL, Cluster, forget_markers, poke, say, sleep, until, verdict, words_of

cluster = Cluster(1)
cluster.run("volume", "create", "db", "--size", "4M")
poke(cluster.uri("db"), "kept"), sleep(1)
cluster.stop(*cluster.all), forget_markers()
for it in cluster.monitors:
    shutil.rmtree(cluster.all[it]["state"]), Path(f"c/credentials/{it}.founded").unlink()
    config = Path(f"c/config/{it}.toml")  # `init` does not write this setting, and `up` does.
    config.write_text(config.read_text().replace("founding-nodes = 3", ""))
Path("c/client.toml").write_text("founding = true\n" + Path("c/client.toml").read_text().replace("founding = false", ""))
if not CONTROL:
    os.truncate(cluster.all["node-0"]["disk"], 0), os.truncate(cluster.all["node-0"]["disk"], 1 << 30)
cluster.start(*cluster.monitors, "node-0")
listed = until(lambda: (it := cluster.attempt("volume", "list", "--json")).returncode == 0 and it, 12, 0.5)
if not listed:
    verdict(False, "it is refused: " + words_of(cluster.attempt("volume", "list"))[:120])
info = words_of(cluster.attempt("volume", "info", "db"))
cluster.start("node-1", "node-2"), sleep(4)
say("once the old nodes run:", words_of(cluster.attempt("volume", "list"))[:200])
verdict(json.loads(listed.stdout) == [], f"`volume list` succeeded with {listed.stdout.strip()}, and `volume info db` said {info!r}")
