#!/usr/bin/python3
"""A restore forgets a sharing domain, whose gateway stays away, so it is started on a second hypervisor. After another backup it moves
to a third, and the monitors are restored again. The first gateway returns before the third. The operator runs the `volume confirm`
that `status` names, in a note that speaks only of the third.

The rightful instance should then write, and the replaced one should not. With `control`, the replaced one is destroyed before that.
With `live`, the move is a migration. With `late`, the first gateway returns after the third.
"""

import re
import sys

from rig import CONTROL, Cluster, patiently, peek, say, sleep, until, verdict, words_of
from virt import VHOST, disk, hypervisors, write

READ = "dd if=/dev/vda of=/dev/null bs=4k count=1 iflag=direct"


def restore(backup):
    cluster.restore(backup).check_returncode()
    cluster.start(*cluster.monitors, *cluster.nodes)
    assert until(cluster.is_clean, 60, 0.5)
    bring_back(1)


def bring_back(gateway, guest=None):
    cluster.start(f"gateway-{gateway}")
    patiently(lambda: peek(cluster.unix(f"other{gateway}", gateway)), 60)
    if guest:
        guest.run(READ)


cluster = Cluster(3)
cluster.run("volume", "create", "vm1", "--size", "8M", "--shared")
cluster.run("volume", "create", "other0", "other1", "other2", "--size", "1M")
first, second, third = hypervisors(cluster, 3)
cluster.run("monitor", "backup", "older")
old = first.boot(disk(VHOST, "vm1"))
old.run(write("old"))
restore("older")
bring_back(2)
second.boot(disk(VHOST, "vm1"))
cluster.run("monitor", "backup", "newer")
if "live" in sys.argv:
    second.migrate(third, disk(VHOST, "vm1")).check_returncode()
    new = third.console()
else:
    second.run("destroy vm1")
    new = third.boot(disk(VHOST, "vm1"))
restore("newer")
returning = [(0, old), (2, new)]
for it in reversed(returning) if "late" in sys.argv else returning:
    bring_back(*it)
answer = new.attempt(write("rightful"), 8)
if CONTROL:
    first.run("destroy vm1")
sleep(3)
status = words_of(cluster.attempt("status"))
say(status)
if not answer:
    named = re.search(r"ballast (volume confirm [^`]*)", status)
    for _ in range(2):
        if not answer:
            say(words_of(cluster.attempt(*named[1].split())))
            answer = new.status(8)
if not CONTROL:
    old.attempt(write("stale"), 8)
found = peek(cluster.unix("vm1", 1))
verdict(not answer or found != "rightful", f"the rightful write {'has ended' if answer else 'still waits'}, and the block reads {found!r}")
