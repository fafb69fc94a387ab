#!/usr/bin/python3 -B
"""A client has died, and a proxy holds its last write. Its successor connects, and makes its first write while the gateway
reloads. That write is acknowledged. Then the proxy passes the dead client's write on, which must not land (P28, P127).

It is tried on an attachment's export and on a bare name from beyond loopback, with eight volumes on the gateway.
With `control` there is no reload, and with `later` the successor writes once the reload is over."""

import os
import re
import signal
import subprocess
import sys
import time
from collections import Counter

from rig import BLOCK, CONTROL, Cluster, Failed, Nbd, isolate, until, verdict

cluster, G, ADDRESS = Cluster(isolate() + "/c"), "gateway-0", ("10.9.9.9", 10809)
subprocess.check_call(f"ip address add {ADDRESS[0]}/32 dev lo".split())
text = re.sub(r"(?m)^nbd(-insecure)? = .*\n", "", open(cluster.config(G)).read())
open(cluster.config(G), "w").write(f'nbd = "{ADDRESS[0]}:{ADDRESS[1]}"\nnbd-insecure = true\n' + text)
cluster.end(signal.SIGTERM, G), cluster.start(G)
names = [f"vm{n}" for n in range(int(os.environ.get("VOLUMES", 8)))]
cluster.do("volume", "create", *names, "--size", "16M")
cluster.open(names[0]).leave()
exports = [cluster.get("volume", "attach", it, "--holder", "host")["export"] if n % 2 == 0 else it for n, it in enumerate(names)]


class Proxy:
    """Passes one client's bytes on, but for its last write, which it keeps until after that client has gone."""

    def __init__(self, export):
        self.upstream = Nbd(ADDRESS, export)
        self.upstream.write(0, b"first".ljust(BLOCK))

    def pass_on_the_last_write(self):
        try:
            self.upstream.write(0, b"dead client's".ljust(BLOCK))
        except (OSError, EOFError, Failed):
            pass
        self.upstream.leave()


lost, tries, reloads = Counter(), 0, lambda: cluster.log(G).count("reloading guests")
for _ in range(60):
    proxies = [Proxy(it) for it in exports]
    successors = [Nbd(ADDRESS, it) for it in exports]
    time.sleep(0.05)
    if not CONTROL:
        before = reloads()
        cluster.signal(signal.SIGUSR2, G)
        assert until(lambda: reloads() > before, 20, 0.0003), "the gateway did not reload"
    if "later" in sys.argv:
        time.sleep(0.5)
    for it in successors:
        it.send(Nbd.WRITE, 0, BLOCK, b"successor's".ljust(BLOCK))
    for it in successors:
        it.reply()
    time.sleep(0.3)
    for export, proxy, successor in zip(exports, proxies, successors, strict=False):
        proxy.pass_on_the_last_write()
        tries += 1
        if successor.read(0, BLOCK).strip() != b"successor's":
            lost["an attachment" if "~" in export else "a bare name"] += 1
        successor.leave()
verdict(lost, f"the dead client's write replaced its successor's acknowledged one in {sum(lost.values())} of {tries} tries: {dict(lost)}")
