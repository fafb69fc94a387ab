"""tools5-2: the new `ballast` is installed, and the monitors still run 0.4. `credential revoke NAME --role monitor` then also revokes
the gateway of that name, so its VM loses its disk. With `control` the monitors have been restarted."""

import os
import signal
import subprocess
import sys
import time

from rig import BALLAST, OLD_BALLAST, Cluster, until, verdict

cluster = Cluster(1, 1, 3, "--faults", program=OLD_BALLAST)
cluster.program = BALLAST
cluster.run("volume", "create", "vm", "--size", "4M")
for name in cluster.monitors if "control" in sys.argv else []:
    cluster.stop(name, number=signal.SIGTERM)
    cluster.start(name)
    assert until(lambda: cluster.attempt("health").returncode == 0, 60)
cluster.run("monitor", "add", "gateway-0", "127.1.0.9", "--state-dir", os.path.abspath("states"))
cluster.run("monitor", "remove", "gateway-0")
done = cluster.attempt("credential", "revoke", "gateway-0", "--role", "monitor")
time.sleep(7)
write = ["timeout", "10", "qemu-io", "-f", "raw", "-c", "write 0 4k", cluster.uri("vm")]
is_served = subprocess.run(write, capture_output=True).returncode == 0
verdict(not is_served, f"the command said {(done.stdout + done.stderr).strip()!r}, and the gateway serves: {is_served}")
