#!/usr/bin/python3
"""Sixteen programs read a volume on a Linux 6.12 host without multipath. The gateway and the holder of its sockets are killed together,
up to eight times, and started again.

No program should fail. With `control`, only the gateway is killed.
"""

import os
import signal
from pathlib import Path

from machine import boot_nvme_host
from rig import CONTROL, Cluster, sleep, verdict

cluster = Cluster(1)
cluster.run("volume", "create", "vm1", "--size", "64M")
guest = boot_nvme_host(cluster, "vm1", "nvme_core.multipath=N", "kernel-6.12")
guest.run(
    ": >/failed; for i in $(seq 16); do (while :; do dd if=/dev/nvme0n1 of=/dev/null bs=4k iflag=direct 2>/dev/null || echo $? "
    ">>/failed; done &); done"
)
for kills in range(1, 9):  # noqa: B007
    sleep(2)
    holders = [
        int(it.parent.name)
        for it in Path("/proc").glob("[0-9]*/cmdline")
        if b"holder" in it.read_bytes() + (it.parent / "comm").read_bytes()
    ]
    assert holders, "there is no holder in this PID namespace"
    CONTROL or [os.kill(it, signal.SIGKILL) for it in holders]
    cluster.stop("gateway-0"), cluster.start("gateway-0"), sleep(2)
    guest.run("until grep -q live /sys/class/nvme/nvme0/state; do sleep 0.2; done")
    if failed := guest.run("cat /failed").split():
        break
verdict(failed, f"after {kills} kills, {failed.count('141')} readers had died of SIGPIPE, and {failed.count('1')} had had an I/O error")
