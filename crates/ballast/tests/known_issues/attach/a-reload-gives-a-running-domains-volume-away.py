#!/usr/bin/python3
"""A domain runs on one hypervisor. A second domain with the same volume is started on another, just as the first one's gateway reloads.

The hook should refuse the second, since that gateway is never silent for five seconds. With `restart`, the gateway is killed and
started again
within a second instead. With `control`, it is left alone.
"""

import signal
import sys

from rig import CONTROL, Cluster, Later, now, say, sleep, verdict
from virt import VHOST, hypervisors, write

cluster = Cluster(2, 2)
cluster.run("volume", "create", "vm1", "--size", "64M")
here, there = hypervisors(cluster, 2)
guest = here.boot(VHOST)
guest.run(write("one"))
if there.create(VHOST, number=2).returncode == 0:
    verdict(True, "the second domain started with no reload at all")
for attempt, delay in enumerate([0.05, 0.1, 0.02, 0.15, 0.2, 0.3] * 4, 1):
    began = now()
    starting = Later(lambda: there.create(VHOST, number=2))
    sleep(delay)
    if "restart" in sys.argv:
        cluster.stop("gateway-0"), cluster.start("gateway-0")
    elif not CONTROL:
        cluster.send("gateway-0", signal.SIGUSR2)
    started = starting.wait()
    say(f"attempt {attempt}: after {now() - began:.1f} s the second domain", "has started" if started.returncode == 0 else "is refused")
    if started.returncode == 0:
        break
    sleep(1.5)
assert cluster.alive("gateway-0")
say("attachments:", cluster.attachments("vm1"))
say("events:", *[it for it in cluster.run("events").splitlines() if "has ended" in it])
wrote = guest.attempt(write("two"), 30)
verdict(
    started.returncode == 0 or not wrote,
    f"the second domain {'started' if started.returncode == 0 else 'was refused each time'}, "
    f"and the first guest's next write {'ended' if wrote else 'had not ended after 30 s'}",
)
