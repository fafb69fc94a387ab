"""The target fleet's shape on too few processors goes backwards as it starts (`start`), or collapses under load (`load`).

The bugs were seen with the whole shape on 32 cores. This is a part of it on two.
`bench/shape` runs the whole.
"""

import os
import re
import sys
from contextlib import suppress
from pathlib import Path

from rig import Cluster, Load, verdict

CORES = 2
START_SECONDS = 120
PATIENCE_MS = 5000


def start():
    """It may be slow, but must go on getting closer to serving."""
    with suppress(TimeoutError):
        Cluster("--nodes", 375, "--gateways", 250, patience=START_SECONDS)
    active = [int(it) for it in re.findall(r"(\d+) of \d+ groups active", Path("up.log").read_text())]
    fall = max((max(active[: index + 1]) - count for index, count in enumerate(active)), default=0)
    blamed = sum(log.read_text().count(" Sidelined ") for log in Path("cluster/logs").glob("monitor-*.log"))
    verdict(fall or blamed, f"active groups fell by as many as {fall}, and {blamed} healthy nodes were sidelined")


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
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:CORES])
{"start": start, "load": load}[sys.argv[1]]()
