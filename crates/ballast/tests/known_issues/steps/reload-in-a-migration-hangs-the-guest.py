#!/usr/bin/python3 -B
"""Eight VMs are migrating to a gateway with four lanes, which is reloaded. Every migration then completes as
attachments.md says: the source closes its volume and is detached. Each target must then be able to write.

With `control`, there is no reload. With `crash`, the gateway is killed instead, and its clients reconnect."""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import BLOCK, CONTROL, Cluster, Failed, isolate, until, verdict

cluster, G = Cluster(isolate() + "/c", gateways=2, lanes=4), "gateway-1"
names = [f"vm{n}" for n in range(8)]
cluster.do("volume", "create", *names, "--size", "16M")


def attach(name, *more):
    return cluster.get("volume", "attach", name, "--holder", *more)["export"]


sources = {name: cluster.open(attach(name, "source"), 0) for name in names}
for name in names:
    sources[name].write(0, b"s" * BLOCK)
exports = {name: attach(name, "target", "--migrating") for name in names}
targets = {name: cluster.open(exports[name], 1) for name in names}

if "crash" in sys.argv:
    cluster.end(signal.SIGKILL, G), cluster.start(G)
    targets = {name: cluster.open(exports[name], 1) for name in reversed(names)}
elif not CONTROL:
    before = cluster.log(G).count(" starting")
    cluster.signal(signal.SIGUSR2, G)
    assert until(lambda: cluster.log(G).count(" starting") > before), "the gateway did not reload"
time.sleep(8)
for name in names:
    assert targets[name].read(0, BLOCK) == b"s" * BLOCK

for name in names:
    sources[name].leave()
    cluster.do("volume", "detach", name, "--holder", "source")


def first_write(name):
    targets[name].s.settimeout(60)
    try:
        targets[name].write(0, b"t" * BLOCK)
        return "wrote"
    except TimeoutError:
        return "hung"
    except (OSError, EOFError, Failed):
        return "was cut off"


outcomes = dict(zip(names, ThreadPoolExecutor(len(names)).map(first_write, names), strict=False))
print(outcomes)
hung, cut = ([name for name in names if outcomes[name] == it] for it in ("hung", "was cut off"))
if hung:
    print(cluster.do("volume", "info", hung[0]) + cluster.run("status").stdout.splitlines()[0])
verdict(
    hung or cut, f"of {len(names)} migrated guests, {len(hung)} had their first write unanswered for 60 s, and {len(cut)} were disconnected"
)
