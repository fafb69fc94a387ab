#!/usr/bin/python3
"""Two nodes of three are down, so the groups are stalled. A script asks for `volume usage` of each volume, 32 at a
time, and each command gives up after 7 s. The leader keeps the abandoned questions until it has no room for others:
`status` and orders then fail with "no quorum", though all five monitors are well. The control asks for `volume info`."""

import random
import threading
import time

from rig import IS_CONTROL, Cluster, finish, isolate, together

isolate()
c = Cluster(monitors=5)
assert c.until(lambda it: it["groups"]["clean"] == it["groups"]["total"])
c.do("volume", "create", "v", "--size", "4M", "--count", 200)
c.kill("node-0", "node-1")
assert c.until(lambda it: it["groups"]["stalled"], 10), "no group stalled"
time.sleep(3)
print(c.status()["groups"])


def ask():
    while True:
        c.run("volume", "info" if IS_CONTROL else "usage", f"v-{random.randrange(200)}")
        time.sleep(0.5)


for _ in range(32):
    threading.Thread(target=ask, daemon=True).start()
    time.sleep(0.2)
time.sleep(30)
began, outcomes = time.monotonic(), []
while time.monotonic() - began < 30:
    outcomes += together(lambda: c.run("status"), lambda: c.run("volume", "create", f"new-{len(outcomes)}", "--size", "4M"))
    print(round(time.monotonic() - began, 1), [it.stderr[:16] for it in outcomes[-2:]])
    time.sleep(1)
assert all(map(c.is_alive, c.names("monitor"))), "a monitor ended"
failed = sum("no quorum" in it.stderr for it in outcomes)
elections = sum(c.log(it).count(" leading term=") for it in c.names("monitor"))
finish(
    failed,
    f'{failed} of {len(outcomes)} `status` and `volume create` commands said "no quorum"; leaders elected in the whole run: {elections}',
)
