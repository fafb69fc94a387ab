#!/usr/bin/python3
"""Writes of a Linux 6.12 host without multipath wait for stalled groups. Its timeout is 5 s. The gateway is killed and started again
every 4 s, up to 16 times.

No write should fail. With `control`, the gateway is stopped in good order instead.
"""

import signal

from machine import boot_nvme_host
from rig import CONTROL, Cluster, sleep, verdict

cluster = Cluster(1, 1, 6)
cluster.run("volume", "create", "vm1", "--size", "4G")
guest = boot_nvme_host(cluster, "vm1", "nvme_core.multipath=N nvme_core.io_timeout=5", "kernel-6.12")
cluster.stop(*cluster.nodes[:3])
guest.run(
    ": >/failed; for i in $(seq 120); do (dd if=/dev/zero of=/dev/nvme0n1 bs=4k seek=$((i * 8192)) count=1 oflag=direct status=none "
    "2>>/failed &); done"
)
for ends in range(1, 17):  # noqa: B007
    cluster.stop("gateway-0", number=signal.SIGTERM if CONTROL else signal.SIGKILL), cluster.start("gateway-0"), sleep(4)
    if failed := int(guest.run("wc -l </failed")):
        break
verdict(failed, f"after {ends} restarts, {failed} writes had failed")
