"""The target fleet's shape on too few processors does not get through its start (`start`), or collapses under load (`load`).

The bugs were seen with the whole shape on 32 cores. To spare other tests, this is a part of it on two.
`bench/shape` runs the whole.
"""

import os
import sys

from rig import Cluster, Load, verdict

CORES = 2
START_SECONDS = 150
PATIENCE_MS = 5000


def start():
    try:
        blamed = len(Cluster("--nodes", 375, "--gateways", 250, patience=START_SECONDS).sidelinings())
    except TimeoutError as progress:
        verdict(True, f"it did not serve in {START_SECONDS} s: {progress}")
    verdict(blamed, f"it served, with {blamed} healthy nodes sidelined")


def load():
    gateways = 125
    cluster = Cluster("--nodes", 188, "--gateways", gateways, patience=START_SECONDS)
    cluster.run("volume", "create", "disk", "--count", gateways, "--size", "1G")
    volumes = [cluster.uri(f"disk-{number}", number) for number in range(gateways)]
    longest = Load(volumes, "1G", 20, "--rate", 2500, "--skew", 0.7).report()["max_ms"]
    blamed = len(cluster.sidelinings())
    seen = f"the longest wait was {longest / 1000:.1f} s, and {blamed} healthy nodes were sidelined"
    verdict(longest > PATIENCE_MS or blamed, seen)


assert os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") > 32 << 30, "this needs 32 GiB of memory"
# The two may run at once, so they take different cores.
cores = sorted(os.sched_getaffinity(0))
play, cores = {"start": (start, cores[:CORES]), "load": (load, cores[-CORES:])}[sys.argv[1]]
os.sched_setaffinity(0, cores)
play()
