#!/usr/bin/python3 -B
"""qemu-io opens a volume again and again, as VMs that start do, while a healthy gateway is reloaded. No open may fail.

With `control`, there are no reloads."""

import signal
import subprocess
import threading
import time
from collections import Counter

from rig import CONTROL, Cluster, isolate, verdict

cluster, G = Cluster(isolate() + "/c"), "gateway-0"
cluster.do("volume", "create", "vm", "--size", "16M")
failures, opens, reloads, end = Counter(), [], 0, time.monotonic() + 25


def start_vms():
    while time.monotonic() < end:
        done = subprocess.run(
            ["qemu-io", "-f", "raw", f"nbd+unix:///vm?socket={cluster.socket()}", "-c", "read 0 4k"], capture_output=True, text=True
        )
        opens.append(done.returncode)
        if done.returncode:
            failures[(done.stderr + done.stdout).strip().split(": ")[-1]] += 1


(thread := threading.Thread(target=start_vms)).start()
while thread.is_alive():
    if not CONTROL:
        cluster.signal(signal.SIGUSR2, G)
        reloads += 1
    time.sleep(0.15)
verdict(failures, f"{sum(failures.values())} of {len(opens)} opens failed in {reloads} reloads: {dict(failures)}")
