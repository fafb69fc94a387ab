#!/usr/bin/python3
"""mons-4. Release 0.3 ($OLD_BALLAST) has made the cluster, and every daemon now runs this release. Eight `volume resize --size +4M`
are given at once, up to forty times. All succeed, so the volume should grow by all of them. With `control`, `upgrade finish` has been run.
"""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

from rig import BALLAST, CONTROL, Cluster, patiently, sleep, until, verdict

cluster = Cluster(1, program=os.environ["OLD_BALLAST"])
cluster.run("volume", "create", "vm1", "--size", "4M")
cluster.stop(*cluster.all, number=signal.SIGTERM)
cluster.program = BALLAST
cluster.start(*cluster.all)
assert until(cluster.is_clean, 60, 0.5)
if CONTROL:
    patiently(lambda: cluster.run("upgrade", "finish", "--yes"))
confirmed = size = 4
with ThreadPoolExecutor(8) as pool:
    for _ in range(40):
        # All then read the size together, however slowly they have started.
        [cluster.send(it, signal.SIGSTOP) for it in cluster.monitors]
        answers = pool.map(lambda _: cluster.attempt("volume", "resize", "vm1", "--size", "+4M"), range(8))
        sleep(1), [cluster.send(it, signal.SIGCONT) for it in cluster.monitors]
        confirmed += 4 * sum(it.returncode == 0 for it in answers)
        size = cluster.json("volume", "info", "vm1")["size"] >> 20
        if size < confirmed:
            break
verdict(size < confirmed, f"{confirmed} MiB were confirmed, and the volume has {'only ' if size < confirmed else ''}{size}")
