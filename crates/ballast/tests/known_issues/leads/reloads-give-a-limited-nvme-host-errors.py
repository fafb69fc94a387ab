#!/usr/bin/python3
"""A Linux host without multipath queues 40 writes of 1 MiB behind a limit of 1 MiB/s. Its timeout is 3 s, so that the run is short. The
gateway is reloaded five times meanwhile.

No write should fail. With `control`, there is no reload.
"""

import signal

from machine import boot_nvme_host
from rig import CONTROL, Cluster, sleep, until, verdict

cluster = Cluster(1)
cluster.run("volume", "create", "vm1", "--size", "64M")
guest = boot_nvme_host(cluster, "vm1", "nvme_core.multipath=N nvme_core.io_timeout=3")
cluster.run("volume", "limit", "vm1", "--bandwidth", "1M")
guest.run("yes | head -c 1048576 >/data; : >/ended")
guest.run("for i in $(seq 40); do ( (dd if=/data of=/dev/nvme0n1 bs=1M seek=$i oflag=direct 2>/dev/null; echo $? >>/ended) &); done")
for _ in range(0 if CONTROL else 5):
    sleep(8), cluster.send("gateway-0", signal.SIGUSR2)


def ended():
    return guest.run("cat /ended").split()


until(lambda: len(ended()) == 40 or set(ended()) - {"0"}, 100, 1)
failed = sum(it != "0" for it in ended())
assert cluster.alive("gateway-0")
verdict(failed or len(ended()) < 40, f"{failed} of 40 writes got an I/O error, and {40 - len(ended())} still wait")
