"""With many snapshots, and no fault, backing up the monitors deposes their leader. So did listing the volumes."""

import time

from catalogue import VOLUMES, elections, fill
from rig import Cluster, verdict

DAYS = 10


def elections_from(cluster, *command):
    before = elections(cluster)
    cluster.attempt(*command)
    time.sleep(5)
    return elections(cluster) - before


cluster = Cluster("--nodes", 3)
fill(cluster, DAYS)
time.sleep(5)
listing = elections_from(cluster, "volume", "list")
backup = elections_from(cluster, "monitor", "backup", "backup")
verdict(listing or backup, f"with {VOLUMES * DAYS} snapshots, a listing cost {listing} elections, and a backup {backup}")
