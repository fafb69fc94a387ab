#!/usr/bin/python3 -B
"""A busy guest writes through its attachment, and a backup reads the same volume by its bare name, over loopback.
Their gateway is reloaded, up to forty times. The reader must stay connected, and the bare name must still open.

With `control`, there is no reload."""

import signal
import threading
import time

from rig import BLOCK, CONTROL, Cluster, Nbd, Refused, isolate, until, verdict

cluster, G = Cluster(isolate() + "/c"), "gateway-0"
cluster.do("volume", "create", "vm", "--size", "16M")
guest = cluster.open(cluster.get("volume", "attach", "vm", "--holder", "vm")["export"])
host, port = cluster.all[G]["nbd"].removeprefix("nbd://").split(":")
reader = Nbd((host, int(port)), "vm")


def keep_writing():
    while True:
        guest.write(0, b"x" * BLOCK)


threading.Thread(target=keep_writing, daemon=True).start()
for count in range(1, 41):
    reader.read(0, BLOCK)
    if not CONTROL:
        before = cluster.log(G).count(" starting")
        cluster.signal(signal.SIGUSR2, G)
        assert until(lambda: cluster.log(G).count(" starting") > before), "the gateway did not reload"
    time.sleep(1)
    try:
        reader.read(0, BLOCK)
    except (OSError, EOFError):
        reader.s.close(), time.sleep(30)
        try:
            Nbd((host, int(port)), "vm").leave()
            later = "the bare name opens again"
        except Refused as refusal:
            later = f"a new reader is told: {refusal}"
        verdict(True, f"reload {count} disconnected the reader, and 30 s later {later}")
verdict(False, "the reader stayed connected")
