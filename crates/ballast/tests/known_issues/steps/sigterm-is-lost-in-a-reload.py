#!/usr/bin/python3 -B
"""k-22: a gateway is told to reload, and a moment later to stop. It must stop, and in good order.

With `control`, the stop comes only when the reload is over."""

import random
import signal
import time

from rig import BLOCK, CONTROL, Cluster, isolate, until, verdict

cluster = Cluster(isolate() + "/c")
cluster.do("volume", "create", "vm", "--size", "16M")
G = "gateway-0"


def starts():
    return cluster.log(G).count(" starting")


# How long a reload takes here, so that the stops can be spread over that time.
guest, times = cluster.open("vm"), []
for _ in range(5):
    before, began = starts(), time.monotonic()
    cluster.signal(signal.SIGUSR2, G)
    assert until(lambda: starts() > before, 20, 0.0002), "the gateway did not reload"
    times.append(time.monotonic() - began)
    guest.read(0, BLOCK), time.sleep(0.1)
span, killed, tries, end = sorted(times)[2], 0, 0, time.monotonic() + (20 if CONTROL else 110)

while time.monotonic() < end:
    tries += 1
    guest.write(0, b"x" * BLOCK)
    before, delay = starts(), random.uniform(0.3, 1.1) * span
    cluster.signal(signal.SIGUSR2, G)
    if CONTROL:
        until(lambda: starts() > before), guest.read(0, BLOCK)
    else:
        time.sleep(delay)
    cluster.signal(signal.SIGTERM, G)
    if not until(lambda: not cluster.is_alive(G), 35):
        guest.write(0, b"y" * BLOCK)
        verdict(
            True,
            f"at try {tries}, a SIGTERM {delay * 1000:.1f} ms after SIGUSR2 was lost: 35 s later the gateway still "
            f"runs, and has just acknowledged a write. {killed} earlier tries killed it with no orderly stop",
        )
    killed += cluster.running[G].returncode != 0
    guest.s.close()
    cluster.start(G)
    guest = cluster.open("vm")
verdict(killed, f"the gateway stopped in all {tries} tries, and {killed} times it died of the signal with no orderly stop")
