#!/usr/bin/python3
"""A domain is started elsewhere while its gateway is paused. Its successor syncs five files, and is saved. Later the replaced VM is
saved too,
as libvirt-guests does when a host stops, into a directory that the hypervisors share. The successor's hypervisor then restores from there.

That image should be refused. With `control`, the replaced VM is destroyed and not saved.
"""

import signal

from rig import CONTROL, DIR, Cluster, say, sleep, verdict, words_of
from virt import VHOST, hypervisors

cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "--size", "64M")
here, there = hypervisors(cluster, 2)
here.boot(VHOST).run("/sbin/mke2fs -q -t ext4 -E lazy_itable_init=0 /dev/vda && mount /dev/vda /mnt && echo early >/mnt/early && sync")
cluster.send("gateway-0", signal.SIGSTOP)
there.boot(VHOST).run("mount /dev/vda /mnt && for i in 1 2 3 4 5; do echo confirmed >/mnt/synced$i; done; sync")
cluster.send("gateway-0", signal.SIGCONT)
sleep(3)
there.run(f"save vm1 {DIR}/image")
here.run("destroy vm1" if CONTROL else f"save vm1 {DIR}/image")
restored = there.virsh(f"restore {DIR}/image --xml {there.xml(VHOST)}")
say("virsh restore:", restored.returncode, words_of(restored).rpartition("error: ")[2])
if restored.returncode == 0:
    there.console().run("echo late >/mnt/late && umount /mnt")
    there.run("destroy vm1")
found = there.boot(VHOST).attempt("mount /dev/vda /mnt && echo $(ls /mnt)")[0]
say("a fresh boot finds:", found)
lost = 5 - found.count("synced")
verdict(
    lost > 0, f"the image was {'refused' if restored.returncode else 'restored'}, and {lost} of the successor's 5 synced files are gone"
)
