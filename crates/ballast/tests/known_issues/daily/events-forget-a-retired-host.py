#!/usr/bin/python3
"""`events NAME` finds a host's or a rack's events through the nodes that it has now. So once a host has been retired, it prints
nothing for it, and succeeds: not even the orders `node drain h3` and `node remove h3`.

The control drains the host and does not remove it."""

from machines import Cluster
from rig import CONTROL, verdict

cluster = Cluster({f"h{it}": f"r{it}" for it in range(4)}, disks="ab")
cluster.show("node drain h3 --wait").check_returncode()
before = len(cluster.json("events", "h3"))
if not CONTROL:
    cluster.show("node remove h3").check_returncode()
host, rack = (len(cluster.json("events", it)) for it in ("h3", "r3"))
verdict(min(host, rack) == 0, f"`events h3` listed {before} events after the drain; now it lists {host}, and `events r3` lists {rack}")
