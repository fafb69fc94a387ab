#!/usr/bin/python3
"""A program writes 48 MiB at once on a Linux 6.12 host without multipath. Every disk of the cluster is slow, so the write takes
over six of the host's timeouts, which are 5 s here. Nothing is stalled, and the volume has no limit.

The write should not fail. With `control`, a limit on the volume slows it instead. With `multipath` the kernel has that, which passes too.
"""

import socket
import sys

from machine import boot_nvme_host
from rig import CONTROL, Cluster, now, verdict

cluster = Cluster(1, 1, 3, "--faults")
cluster.run("volume", "create", "vm1", "--size", "64M")
multipath = "Y" if "multipath" in sys.argv else "N"
guest = boot_nvme_host(cluster, "vm1", f"nvme_core.multipath={multipath} nvme_core.io_timeout=5", "kernel-6.12")
if CONTROL:
    cluster.run("volume", "limit", "vm1", "--bandwidth", "768K", "--burst", "1s")
for node in [] if CONTROL else cluster.nodes:
    with socket.socket(socket.AF_UNIX) as injector:
        injector.connect(cluster.all[node]["faults"])
        injector.sendall(b"limit 1.5 100000\n")
        assert injector.recv(100).strip() == b"ok"
began = now()
answer = guest.attempt("dd if=/dev/zero of=/dev/nvme0n1 bs=48M count=1 oflag=direct status=none", 180)
assert answer, "the write has not ended"
verdict(answer[1], f"after {now() - began:.0f} s the write {'failed: ' + answer[0] if answer[1] else 'succeeded'}")
