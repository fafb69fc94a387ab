#!/usr/bin/python3 -B
"""A cluster has grown from one monitor to three, as deploy.md describes, so the gateway's file names only the first.
That monitor is down, and the other two have a quorum. A reload must keep the guest, or be refused.

With `control`, the first monitor stays up."""

import signal
import subprocess
import time

from rig import BLOCK, CONTROL, NEW, Cluster, Refused, isolate, until, verdict

cluster, G = Cluster((scratch := isolate()) + "/c", monitors=1), "gateway-0"
cluster.do("volume", "create", "vm", "--size", "16M")
guest = cluster.open("vm")
for n in (1, 2):
    cluster.do("monitor", "add", f"extra{n}", f"127.1.1.{n}:7{n}00", "--state-dir", f"{scratch}/state")
    subprocess.Popen([NEW, "daemon", "monitor", f"{cluster.dir}/monitors/extra{n}/extra{n}.toml"], stderr=subprocess.DEVNULL)
    assert until(lambda: sum(it["state"] in ("leader", "follower") for it in cluster.get("monitor", "list")) == n + 1, 40, 0.3)
time.sleep(2)
if not CONTROL:
    cluster.end(signal.SIGKILL, "monitor-0")
assert until(cluster.status, 30)
time.sleep(3)
guest.write(0, b"x" * BLOCK)
cluster.open("vm", seconds=10).leave()


def news():
    return cluster.log(G).count(" starting") + cluster.log(G).count("not reloading")


before = news()
cluster.signal(signal.SIGUSR2, G)
assert until(lambda: news() > before), "the gateway ignored the signal"
try:
    guest.write(0, b"y" * BLOCK)
except (OSError, EOFError):
    try:
        cluster.open("vm", seconds=40)
        later = "it could reconnect"
    except Refused as refusal:
        later = f"40 s later it is still told: {refusal}"
    verdict(True, f"the reload disconnected the guest, and {later}. `status` {'answers' if cluster.status() else 'fails'} meanwhile")
verdict(False, "the guest is still served")
