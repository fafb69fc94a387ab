#!/usr/bin/python3
"""A migration's target gateway, which has two lanes, is killed and restarted. The migration is cancelled, and the guest writes on at
its source.
Another domain starts on the target's hypervisor, and the migration is tried again. It succeeds, and the guest should then write.

With `reload` nothing fails: the target's gateway is reloaded in the middle of the one migration, after one of two neighbours has stopped.
With `control`, the first migration is cancelled and the gateway is left alone.
"""

import signal
import sys

from rig import CONTROL, Cluster, Later, say, sleep, until, verdict
from virt import VHOST, disk, hypervisors, write

cluster = Cluster(2, 2)
cluster.run("volume", "create", "vm1", "vm2", "vm3", "--size", "64M")
here, there = hypervisors(cluster, 2)
guest = here.boot(VHOST)
guest.run(write("one"))


def neighbour(it=2):
    return there.create(disk(VHOST, f"vm{it}"), number=it).check_returncode()


if "reload" in sys.argv:
    neighbour(2), neighbour(3)
migration = Later(lambda: here.migrate(there, VHOST, options="--bandwidth 1"))
assert until(lambda: "Data processed" in here.virsh("domjobinfo vm1").stdout, 30)
assert len(cluster.json("volume", "info", "vm1")["open_on"]) == 2
if "reload" in sys.argv:
    there.run("destroy vm3")
    sleep(1)
    cluster.send("gateway-1", signal.SIGUSR2)
    sleep(2)
    here.run("migrate-setspeed vm1 4000")
    migration.wait().check_returncode()
else:
    if not CONTROL:
        cluster.stop("gateway-1")
    here.run("domjobabort vm1")
    assert migration.wait().returncode != 0
    if not CONTROL:
        cluster.start("gateway-1")
    assert until(lambda: len(cluster.attachments("vm1")) == 1, 20)
    guest.run(write("two"))
    say("the first migration is cancelled, and the guest writes on:", cluster.attachments("vm1"))
    sleep(10)
    neighbour()
    here.migrate(there, VHOST, options="--bandwidth 4000").check_returncode()
say("the migration has succeeded:", cluster.attachments("vm1"))
wrote = there.console().attempt(write("three"), 45)
say(cluster.run("status").splitlines()[0])
verdict(
    not wrote or wrote[1] != 0,
    f"the migrated guest's first write {f'ended with status {wrote[1]}' if wrote else 'had not ended after 45 s'}",
)
