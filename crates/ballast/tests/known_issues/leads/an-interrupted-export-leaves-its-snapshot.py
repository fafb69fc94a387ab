#!/usr/bin/python3
"""`volume export` gets SIGINT, as from Ctrl-C.

Its temporary snapshot should go. With `control`, it runs to its end.
"""

import signal
import subprocess
from pathlib import Path

from rig import BALLAST, CONTROL, Cluster, call, spawn, until, verdict

cluster = Cluster(1)
cluster.run("volume", "create", "vm1", "--size", "32M")
call("qemu-io", "-f", "raw", "-c", "write -P 7 0 32M", cluster.uri("vm1")).check_returncode()
export = spawn(
    "export",
    BALLAST,
    "--cluster",
    "c",
    "volume",
    "export",
    "vm1",
    "-",
    stdout=subprocess.PIPE,
    preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
)
assert len(export.stdout.read(1 << 20)) == 1 << 20
CONTROL or export.send_signal(signal.SIGINT)
export.communicate(timeout=60)


def left():
    return [it["name"] for it in cluster.json("snapshot", "list", "vm1")]


until(lambda: not left(), 30, 0.5)
verdict(
    left(), f"the export ended with {export.returncode}, said {Path('export.log').read_text().strip()!r}, and left the snapshots {left()}"
)
