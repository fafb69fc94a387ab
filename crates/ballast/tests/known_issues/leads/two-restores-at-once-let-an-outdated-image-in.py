#!/usr/bin/python3
"""A domain is saved and restored, syncs five more files, and is shut off. Then `virsh restore` of the outdated image is given twice
at the same moment, as by two managers or a doubled request. That is tried up to ten times.

The hook should refuse both. With `control`, one follows the other.
"""

import newer  # noqa: F401
from rig import CONTROL, DIR, Cluster, Later, verdict
from virt import NBD, hypervisors

cluster = Cluster(1)
cluster.run("volume", "create", "vm1", "--size", "64M")
(host,) = hypervisors(cluster, 1)
host.run(f"define --validate {host.xml(NBD)}")
guest = host.boot(NBD)
guest.run("/sbin/mke2fs -q -t ext4 -E lazy_itable_init=0 /dev/vda && mount /dev/vda /mnt && echo early >/mnt/early && sync")
host.run(f"save vm1 {DIR}/older")
host.run(f"restore {DIR}/older")
host.console().run("for i in 1 2 3 4 5; do echo confirmed >/mnt/synced$i; done; umount /mnt")
host.run("destroy vm1")


def restore():
    return host.virsh(f"restore {DIR}/older").returncode == 0


tries, is_restored = 0, False
while tries < 10 and not is_restored:
    tries += 1
    is_restored = True in ([restore(), restore()] if CONTROL else [it.wait() for it in [Later(restore), Later(restore)]])
if is_restored:
    host.console().attempt("echo late >/mnt/late && umount /mnt", 20)
    host.run("destroy vm1")
# A refused restore can leave a note that refuses the next start.
host.create(NBD)
host.virsh("destroy vm1")
found = host.boot(NBD).run("mount /dev/vda /mnt && echo $(ls /mnt)").splitlines()[-1]
lost = 5 - found.count("synced")
outcome = "restored" if is_restored else "still refused"
verdict(lost > 0, f"the outdated image was {outcome} at try {tries}, and {lost} of 5 synced files are gone")
