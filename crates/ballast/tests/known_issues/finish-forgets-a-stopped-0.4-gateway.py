"""tools4-2: `upgrade finish` passes, without a word, while a gateway of 0.4 is only stopped, as in its hypervisor's reboot.

It is turned away when it starts again, so its VM's disk stays away. With `control` it is killed instead, and `finish` is refused.
"""

import signal
import subprocess
import sys

import nbd
from rig import BALLAST, OLD_BALLAST, Cluster, until, verdict

cluster = Cluster(1, 1, 3, "--faults", program=OLD_BALLAST)
cluster.program = BALLAST
cluster.run("volume", "create", "vm", "--size", "4M")
for name in cluster.monitors + cluster.nodes:
    cluster.stop(name, number=signal.SIGTERM)
    cluster.start(name)
    assert until(lambda: cluster.attempt("health").returncode == 0, 60)
export = cluster.run("volume", "attach", "vm", "--holder", "vm@host").strip()
guest = nbd.NBD()
guest.connect_uri(cluster.uri(export))
guest.pwrite(b"x" * 4096, 0)
cluster.stop("gateway-0", number=signal.SIGKILL if "control" in sys.argv else signal.SIGTERM)
until(lambda: not any(it["up"] for it in cluster.status()["gateways"]), 20)
report, finish = cluster.run("upgrade", "status"), cluster.attempt("upgrade", "finish", "--yes")
if finish.returncode:
    assert "gateway-0" in finish.stderr, finish.stderr
    verdict("gateway-0" not in report, f"upgrade status said {report!r}, and finish was refused: {finish.stderr.strip()}")
cluster.start("gateway-0", program=OLD_BALLAST)
read = ["timeout", "15", "qemu-io", "-f", "raw", "-c", "read 0 4k", cluster.uri(export)]
is_served = until(lambda: subprocess.run(read, capture_output=True).returncode == 0, 10)
verdict(
    not is_served,
    f"finish said {finish.stdout.strip()!r}, upgrade status named gateway-0: {'gateway-0' in report}, its VM is served: {is_served}",
)
