"""The target fleet's shape on too few processors stops getting closer to serving as it starts.

The bug is seen with the whole shape on 32 cores, in some starts. This is a quarter of it on two, which seldom shows it.
"""

import os
import re
from contextlib import suppress
from pathlib import Path

from rig import Cluster, verdict

CORES = 2
START_SECONDS = 120

assert os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") > 32 << 30, "this needs 32 GiB of memory"
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:CORES])
serves = False
with suppress(TimeoutError):
    Cluster(250, 1, 375, "--faults", patience=START_SECONDS)
    serves = True
active = [int(it) for it in re.findall(r"(\d+) of \d+ groups active", Path("up.log").read_text())]
fall = max((max(active[: index + 1]) - count for index, count in enumerate(active)), default=0)
blamed = sum(log.read_text().count(" Sidelined ") for log in Path("c/logs").glob("monitor-*.log"))
seen = f"active groups fell by as many as {fall}, and {blamed} healthy nodes were sidelined"
verdict(not serves or fall or blamed, f"it {'served' if serves else 'did not serve'}; {seen}")
