"""Under overload, a node that dies while another is still catching up stops their groups for many seconds."""

import signal
import time

from rig import Cluster, Load, verdict

# Without the second fault, the overload's own queues take about a second.
PATIENCE_MS = 5000

cluster = Cluster("--nodes", 9, "--racks", 3, "--gateways", 2)
volumes = cluster.volumes("disk", 16, "32M")
for node in cluster.nodes:
    cluster.disk(node, "limit 0 1200")
load = Load(volumes, "32M", 60, "--peak", 128, "--offset-skew", 0)
time.sleep(10)
cluster.send("node-0", signal.SIGSTOP)
time.sleep(23)
cluster.send("node-0", signal.SIGCONT)
cluster.stop("node-1")
longest = load.report()["max_ms"]
verdict(longest > PATIENCE_MS, f"the longest wait was {longest / 1000:.1f} s")
