#!/usr/bin/python3
"""`volume limit --iops` and `volume limit --bandwidth` are given together, and so are two `volume resize --size +4M`.
All exit 0, but one of a pair is often lost. The control gives them one after the other."""

from admin import Cluster, together
from rig import CONTROL, MIB, verdict

c, rounds, lost_limits, lost_growth = Cluster(), 40, 0, 0
c.run("volume", "create", "v", "--size", "4M", "--count", rounds)


def give(*commands):
    works = [lambda it=it: c.attempt(*it).returncode == 0 for it in commands]
    return [it() for it in works] if CONTROL else together(*works)


for name in (f"v-{it}" for it in range(rounds)):
    iops, bandwidth = give(["volume", "limit", name, "--iops", 500], ["volume", "limit", name, "--bandwidth", "10M"])
    grown = give(*[["volume", "resize", name, "--size", "+4M"]] * 2)
    info = c.json("volume", "info", name)
    limits = info["limits"]
    lost_limits += iops and limits["operations_per_second"] != 500 or bandwidth and limits["bytes_per_second"] != 10 * MIB
    lost_growth += info["size"] != 4 * MIB * (1 + sum(grown))
verdict(
    lost_limits or lost_growth,
    f"of {rounds} volumes, {lost_limits} lack a limit that was confirmed, and {lost_growth} lack 4 MiB that were confirmed",
)
