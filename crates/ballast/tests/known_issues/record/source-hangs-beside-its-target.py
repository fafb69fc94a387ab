#!/usr/bin/python3
"""VMs migrate within one host, so each source and its target use the same gateway, which has one lane. The gateway is reloaded.
The sources must go on writing, also once the migrations are cancelled. With `control` the targets use another gateway, which is
reloaded too."""

import os
import signal
import sys
import traceback

import nbd
from rig import B, Cluster, connect, now, say, sleep

control = sys.argv[1:] == ["control"]


def writes(handles, seconds):
    """The volumes whose write got no answer. A refusal or a closed connection is an answer."""
    waiting, end = {name: h.aio_pwrite(b"x" * B, 0) for name, h in handles.items()}, now() + seconds
    while waiting and now() < end:
        for name, cookie in list(waiting.items()):
            try:
                handles[name].poll(10)
                if handles[name].aio_command_completed(cookie):
                    del waiting[name]
            except nbd.Error:
                del waiting[name]
    return list(waiting)


try:
    c = Cluster(nodes=3)
    names, sources, targets = [f"vm{i}" for i in range(8)], {}, {}
    for name in names:
        c.ask("volume", "create", name, "--size", "16M")
        sources[name] = connect(c.gateways[0], c.json("volume", "attach", name, "--holder", "source")["export"])
        sources[name].pwrite(b"x" * B, 0)
        targets[name] = connect(c.gateways[control], c.json("volume", "attach", name, "--holder", "target", "--migrating")["export"])
    for reloads in range(1, 9):  # noqa: B007
        [g.send(signal.SIGUSR2) for g in c.gateways], sleep(1.5)
        if stuck := writes(sources, 5):
            break
    say(f"after {reloads} reloads, writes wait on", stuck)
    [c.insist("volume", "detach", name, "--holder", "target", seconds=20) for name in names]
    stuck = writes(sources, 35)
    say(c.ask("status"), stuck and c.json("volume", "info", stuck[0])["attachments"])
except Exception as failure:
    traceback.print_exc()
    print("could not set up:", failure, flush=True)
    os._exit(2)
print(
    f"after {reloads} reloads, {len(stuck)} of 8 sources got no answer to a write in the 35 s after their migrations were cancelled",
    flush=True,
)
os._exit(1 if stuck else 0)
