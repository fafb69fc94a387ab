"""A disk that stays sick is idle once its copies are rebuilt. So it is taken back, refilled, and sidelined again."""

from rig import Cluster, Load, until, verdict

SECONDS = 150
SICK = "node-3"

cluster = Cluster("--nodes", 9)
cluster.run("config", "set", "rebuild-after", "10s")
Load(cluster.volumes("disk", 4, "32M"), "32M", SECONDS, "--rate", 1000, "--offset-skew", 0)
cluster.disk(SICK, "slow 50 50 0.02")
until(lambda: cluster.sidelinings().get(SICK, 0) > 1, SECONDS, step=1)
times = cluster.sidelinings().get(SICK, 0)
verdict(times > 1, f"the sick disk was sidelined {times} times")
