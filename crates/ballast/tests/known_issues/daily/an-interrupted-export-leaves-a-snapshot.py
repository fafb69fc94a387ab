#!/usr/bin/python3
"""`volume export` takes a snapshot of its own. If it is ended by Ctrl-C or by `timeout`, that snapshot stays for good, with no word
from the command, the next export or `status`, and holds the space of all that the guest overwrites.

The control lets each export finish."""

import os
import signal
import subprocess
import time

from machines import Cluster
from rig import BALLAST, CONTROL, MIB, verdict

cluster = Cluster({f"h{it}": "r" for it in range(3)})
cluster.run("volume", "create", "v", "--size", "32M")
export = [BALLAST, "--cluster", cluster.dir, "volume", "export", "v", "-", "--gateway", "nbd+unix://?socket=hv/nbd.sock"]
said = b""
for number in (signal.SIGINT, signal.SIGTERM, None):
    cluster.write("v", 0, os.urandom(32 * MIB))
    job = subprocess.Popen(
        export, stdout=subprocess.PIPE, stderr=subprocess.PIPE, preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL)
    )
    assert job.stdout.read(MIB)
    if number and not CONTROL:
        job.send_signal(number)
        time.sleep(1)
    said += job.communicate()[1]
time.sleep(15)
cluster.show("volume usage v")
left = [it["name"] for it in cluster.json("snapshot", "list", "v")]
untold = [it for it in left if it not in said.decode() + cluster.run("status")]
verdict(
    untold,
    f"{len(untold)} snapshots were left with no word, and the volume of 32 MiB takes "
    f"{cluster.json('volume', 'usage', 'v')['total'] // MIB} MiB",
)
