#!/usr/bin/python3
"""mends22-3. Two restores of the monitors each forget an instance of a sharing domain, so the replaced one and the rightful one are
both held. `status` names the rightful one. Its gateway is restarted, and the `volume confirm` comes before it is back.

The replaced instance should not write. With `control` the order comes once it has connected again.
"""

import signal

from rig import CONTROL, Cluster, patiently, peek, sleep, until, verdict
from virt import VHOST, disk, hypervisors, write

READ = "dd if=/dev/vda of=/dev/null bs=4k count=1 iflag=direct"


def start(number):
    cluster.start(f"gateway-{number}")
    patiently(lambda: peek(cluster.unix(f"other{number}", number)), 60)


def restore(backup):
    cluster.restore(backup).check_returncode()
    cluster.start(*cluster.monitors, *cluster.nodes)
    assert until(cluster.is_clean, 60, 0.5)
    start(1)


def confirm():
    done = cluster.attempt("volume", "confirm", "vm1", "--holder", "00000000-0000-4000-8000-000000000001")
    return done.returncode == 0


cluster = Cluster(3)
cluster.run("volume", "create", "vm1", "--size", "8M", "--shared")
[cluster.run("volume", "create", f"other{it}", "--size", "1M") for it in range(3)]
first, second, third = hypervisors(cluster, 3)
cluster.run("monitor", "backup", "older")
old = first.boot(disk(VHOST, "vm1"))
old.run(write("old"))
restore("older")
start(2)
second.create(disk(VHOST, "vm1")).check_returncode()
sleep(1)
cluster.run("monitor", "backup", "newer")
second.run("destroy vm1")
new = third.boot(disk(VHOST, "vm1"))
restore("newer")
start(0), sleep(2), start(2)
old.run(READ), new.run(READ)
assert not new.attempt(write("successor"), 8)
assert "on gateway-2. If that is the instance to keep" in cluster.run("status")
cluster.stop("gateway-2", number=signal.SIGTERM)
cluster.start("gateway-2")
sleep(8 if CONTROL else 0)
is_confirmed = until(confirm, 3, 0.05)
old.attempt(write("stale"), 10)
found = peek(cluster.unix("vm1", 2))
verdict(found == "stale", f"the order was {'taken' if is_confirmed else 'refused'}, and the block reads {found!r}")
