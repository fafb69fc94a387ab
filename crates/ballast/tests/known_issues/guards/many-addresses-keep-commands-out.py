#!/usr/bin/python3
"""k-72. Strangers at 200 addresses hold 1,600 idle connections to each monitor's API. An admin who has called before should still be
served. With `control` there are none.
"""

import socket

from deployed import Cluster
from rig import CONTROL, sleep, verdict, words_of

cluster = Cluster(nodes=0, gateways=0)
held = []
for count in range(0 if CONTROL else 1600):
    for monitor in 1, 2, 3:
        held.append(link := socket.socket())
        link.bind((f"127.9.0.{1 + count % 200}", 0))
        link.setblocking(False)
        link.connect_ex((f"127.1.0.{monitor}", 7401))
    sleep(0.0005)
done = cluster.attempt("token", "list")
verdict(done.returncode, "the admin's command says: " + words_of(done)[:200])
