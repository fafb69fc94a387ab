#!/usr/bin/python3
"""A domain with a shared volume is saved. The volume is deleted and made again, and another VM fills it. Then the domain is restored.

The hook should refuse it. With `rollback` the volume is rolled back instead. With `control`, the volume is not shared.
"""

import sys

from rig import CONTROL, DIR, Cluster, say, verdict, words_of
from virt import NBD, hypervisors

cluster = Cluster(1)


def make():
    return cluster.run("volume", "create", "vm1", "--size", "64M", *([] if CONTROL else ["--shared"]))


make()
cluster.run("snapshot", "create", "vm1@blank")
(host,) = hypervisors(cluster, 1)
host.boot(NBD).run("/sbin/mke2fs -q -t ext4 -E lazy_itable_init=0 /dev/vda && mount /dev/vda /mnt && echo old >/mnt/old && sync")
host.run(f"save vm1 {DIR}/image")
if "rollback" in sys.argv:
    cluster.run("snapshot", "rollback", "vm1@blank", "--yes")
else:
    cluster.run("volume", "delete", "vm1", "--yes"), make()
host.boot(NBD, number=2).run(
    "/sbin/mke2fs -q -t ext4 -E lazy_itable_init=0 /dev/vda && mount /dev/vda /mnt && "
    "for i in 1 2 3 4 5; do echo confirmed >/mnt/synced$i; done; umount /mnt"
)
host.run("destroy vm2")
restored = host.virsh(f"restore {DIR}/image")
say("virsh restore:", restored.returncode, words_of(restored).rpartition("error: ")[2])
if restored.returncode == 0:
    host.console().run("echo late >/mnt/late; umount /mnt")
    host.run("destroy vm1")
found = host.boot(NBD, number=2).attempt("mount /dev/vda /mnt && echo $(ls /mnt)")[0]
say("the other VM now finds:", found)
lost = 5 - found.count("synced")
verdict(
    restored.returncode == 0,
    f"the image was {'refused' if restored.returncode else 'restored'}, and {lost} of the other VM's 5 synced files are gone",
)
