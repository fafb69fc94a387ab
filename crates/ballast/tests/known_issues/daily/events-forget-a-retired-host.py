#!/usr/bin/python3
"""`events NAME` finds a host's or a rack's events through the nodes that it has now. So once a host has been retired, it prints
nothing for it, and succeeds: not even the orders `node drain h3` and `node remove h3`.

The control drains the host and does not remove it."""

from rig import IS_CONTROL, Cluster, finish, isolate

isolate()
cluster = Cluster({f"h{it}": f"r{it}" for it in range(4)}, disks="ab")
cluster.show("node drain h3 --wait").check_returncode()
before = len(cluster.get("events", "h3"))
if not IS_CONTROL:
    cluster.show("node remove h3").check_returncode()
host, rack = (len(cluster.get("events", it)) for it in ("h3", "r3"))
finish(min(host, rack) == 0, f"`events h3` listed {before} events after the drain; now it lists {host}, and `events r3` lists {rack}")
