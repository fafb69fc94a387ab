"""With no fault, floods of large writes get one of six equal disks sidelined."""

from rig import Cluster, Load, until, verdict

SECONDS = 100

cluster = Cluster("--nodes", 6, "--gateways", 2)
floods, quiet = cluster.volumes("flood", 6, "96M"), cluster.volumes("quiet", 1, "96M")
for node in cluster.nodes:
    cluster.disk(node, "limit 20 1200")
Load(floods, "96M", SECONDS, "--peak", 16, "--writes", 80, "--offset-skew", 0, "--sizes", "20K:1,100K:1,256K:2,400K:1,512K:2,700K:1,1M:4")
Load(quiet, "96M", SECONDS, "--rate", 100)
blamed = until(cluster.sidelinings, SECONDS, step=1)
verdict(blamed, f"sidelined: {blamed}")
