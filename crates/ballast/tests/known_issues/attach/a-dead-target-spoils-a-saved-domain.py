#!/usr/bin/python3
"""A migration is cancelled because its target's gateway has died. The guest goes on at its source, and is later saved and restored there.

Nothing has changed the volume, so the restore should pass. With `control`, the target's gateway lives.
"""

from rig import CONTROL, DIR, Cluster, Later, say, sleep, until, verdict, words_of
from virt import NBD, hypervisors, write

cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "--size", "64M")
here, there = hypervisors(cluster, 2)
guest = here.boot(NBD)
migration = Later(lambda: here.migrate(there, NBD, options="--bandwidth 1"))
assert until(lambda: "Data processed" in here.virsh("domjobinfo vm1").stdout, 30)
if not CONTROL:
    cluster.stop("gateway-1")
here.run("domjobabort vm1")
assert migration.wait().returncode != 0
sleep(10)
guest.run(write("one"))
here.run(f"save vm1 {DIR}/image")
say("after the save:", cluster.attachments("vm1"))
restored = here.virsh(f"restore {DIR}/image")
verdict(
    restored.returncode != 0,
    "the latest image of an unchanged volume was "
    + (f"refused: {words_of(restored).rpartition('vm1: ')[2]}" if restored.returncode else "restored"),
)
