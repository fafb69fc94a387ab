#!/usr/bin/python3
"""guards-7. One address with no credential holds 4,200 unfinished handshakes at each monitor, and sends a byte on each every three seconds.
A gateway that restarts meanwhile should still reach the monitors.

With `control` it holds 100 at each.
"""

import resource
import socket
import threading
from contextlib import suppress

from deployed import Cluster, meanwhile
from rig import CONTROL, now, say, until, verdict, words_of

COUNT = 100 if CONTROL else 4200
assert resource.getrlimit(resource.RLIMIT_NOFILE)[0] > 13000, "this needs 13,000 descriptors"
cluster = Cluster()
cluster.make_volume("vm1", "tenant")
held, is_over = [], threading.Event()


def dawdle():
    while not is_over.wait(3):
        for link in list(held):
            with suppress(OSError):
                link.send(b"\0")


dawdler = meanwhile(dawdle)
for _ in range(COUNT):
    for monitor in 1, 2, 3:
        link = socket.create_connection((f"127.1.0.{monitor}", 7400), 10)
        with suppress(OSError):
            link.send(b"\x16\x03\x01\x02\x00")  # The head of a TLS record of 512 bytes.
        held.append(link)
say(len(held), "connections are open")
cluster.terminate("gateway-0"), cluster.start("gateway-0")
began = now()
if until(lambda: cluster.peek("vm1"), 30, 0.5):
    verdict(False, f"the restarted gateway serves after {now() - began:.1f} s")
waited = now() - began
say("health:", words_of(cluster.attempt("health"))[:400])
is_over.set(), dawdler.join()
[it.close() for it in held]
began = now()
assert until(lambda: cluster.peek("vm1"), 40, 0.2), "the gateway does not serve even without those connections"
verdict(
    True,
    f"the restarted gateway served nothing for {waited:.0f} s, and served {now() - began:.1f} s after the slow connections were closed",
)
