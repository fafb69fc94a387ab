#!/usr/bin/python3
"""Under libvirt and the hook, two domains share a volume, and their hypervisor is being emptied. The first one's migration is slow.
The second's begins later, and succeeds. Nothing fails, so the second should write.

With `start`, the second is started on that target instead. With `control`, the first does not migrate.
"""

import sys

from rig import CONTROL, Cluster, Later, say, sleep, until, verdict, words_of
from virt import NBD, disk, hypervisors, write

cluster = Cluster(2)
cluster.run("volume", "create", "data", "--size", "64M", "--shared")
home, target = hypervisors(cluster, 2)
data = disk(NBD, "data", more="<shareable/>")
home.boot(data).run(write("first"))
if "start" not in sys.argv:
    home.boot(data, number=2).run(write("second"))
if not CONTROL:
    slow = Later(lambda: home.migrate(target, data, options="--bandwidth 1"))
    assert until(lambda: "migrating" in target.virsh("domstate vm1 --reason").stdout, 30), slow.result
    sleep(1)
if "start" in sys.argv:
    guest = target.boot(data, number=2)
else:
    home.migrate(target, data, number=2).check_returncode()
    guest = target.console(2)
answer = guest.attempt(write("arrived"), 30)
if not answer:
    say(words_of(cluster.attempt("status"))[-450:])
    home.run("migrate-setspeed vm1 1000")
    say("once the other migration has ended:", slow.wait(30).returncode, guest.status(15))
verdict(answer != ("", 0), f"the second domain's write {'ended' if answer else 'still waited after 30 s'}")
