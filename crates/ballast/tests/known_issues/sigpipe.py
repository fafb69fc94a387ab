"""When the gateway is killed, Linux's NVMe host sends on the broken connection, and a reader gets SIGPIPE or an error."""

import time

from nvme_host import NvmeHost
from rig import Cluster, verdict

SECONDS = 20
READERS = 16
READ = "dd if=/dev/nvme0n1 of=/dev/null bs=4k iflag=direct status=none"
# The statuses of a reader that SIGPIPE has killed, which has no pipe of its own, and of one that has had an error.
KILLED, FAILED = 141, 1

cluster = Cluster("--nodes", 3)
# With multipath, Linux stops sending sooner, and the signal takes dozens of kills to show.
run = NvmeHost(cluster).run
run(f": >/statuses; for job in $(seq {READERS}); do (while :; do {READ}; echo $? >>/statuses; done) &>/dev/null & done")

kills, end = 0, time.monotonic() + SECONDS
while time.monotonic() < end:
    time.sleep(0.5)
    cluster.stop("gateway-0")
    cluster.start("gateway-0")
    kills += 1
    run(f"{READ} count=1; echo $? >>/statuses")
statuses = [int(word) for word in run("cat /statuses").split()]
killed, failed = statuses.count(KILLED), statuses.count(FAILED)
verdict(killed or failed, f"in {kills} kills of the gateway, {killed} readers died of SIGPIPE and {failed} had an error")
