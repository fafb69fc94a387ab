"""A cut that loses only a node's datagrams counts in `times_sidelined`, which is meant for slow and faulty disks."""

import time

from rig import Cluster, Load, firewall, verdict

RACKS = 3
FILTER = "type filter hook input priority 0;"

cluster = Cluster("--nodes", 9, "--racks", RACKS, "--gateways", 2)
Load(cluster.volumes("disk", 4, "64M"), "64M", 60, "--rate", 600, "--offset-skew", 0)
for rack in range(RACKS):
    time.sleep(5)
    hosts = "{" + ", ".join(map(cluster.host, cluster.nodes[rack::RACKS])) + "}"
    leaving, arriving = f"ip saddr {hosts} ip daddr != {hosts}", f"ip daddr {hosts} ip saddr != {hosts}"
    firewall(f"{FILTER} {leaving} meta l4proto udp drop; {arriving} meta l4proto udp drop;")
    time.sleep(10)
    firewall(FILTER)
blamed = cluster.sidelinings()
verdict(blamed, f"sidelined: {blamed}")
