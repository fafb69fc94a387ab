#!/usr/bin/python3
"""A migration's source has the bare name, and has only read on its present connection, as after a restart of its gateway. It closes
the volume properly while a small write waits at the target.
With `mixed`, the source has an attachment and has written. Both ends use one gateway of release 0.3 ($OLD_BALLAST), and the monitors
have been upgraded.

attachments.md says that the write goes ahead. With `control`, the source has written, and no daemon is old.
"""

import os
import signal
import sys

from rig import BALLAST, CONTROL, Cluster, Later, block, connect, patiently, sleep, verdict

is_mixed = "mixed" in sys.argv
cluster = Cluster(2, program=os.environ["OLD_BALLAST"] if is_mixed else BALLAST)
if is_mixed:
    upgraded = list(cluster.all) if CONTROL else cluster.monitors
    cluster.stop(*upgraded, number=signal.SIGTERM)
    cluster.program = BALLAST
    cluster.start(*upgraded)
patiently(lambda: cluster.run("volume", "create", "vm1", "--size", "64M"))
own = cluster.run("volume", "attach", "vm1", "--holder", "source") if is_mixed else "vm1"
source = patiently(lambda: connect(cluster.unix(own)))
source.pread(4096, 0)
if CONTROL or is_mixed:
    source.pwrite(block("source"), 0)
target = connect(cluster.unix(cluster.run("volume", "attach", "vm1", "--holder", "target", "--migrating"), 0 if is_mixed else 1))
sleep(1)
source.shutdown()
outcome = Later(lambda: target.pwrite(block("target"), 0) or "was taken").wait(15) or "still waits"
verdict(outcome != "was taken", f"the target's write {outcome}")
