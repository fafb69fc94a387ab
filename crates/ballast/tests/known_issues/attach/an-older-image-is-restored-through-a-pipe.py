#!/usr/bin/python3
"""A domain is saved, restored, syncs five files, and is saved again. Then the first image is restored through a named pipe, as one would
from an archive or another machine.

The hook should refuse it. With `control`, it is restored from its file.
"""

import os

from rig import CONTROL, DIR, Cluster, say, spawn, verdict, words_of
from virt import NBD, hypervisors

cluster = Cluster(1)
cluster.run("volume", "create", "vm1", "--size", "64M")
(host,) = hypervisors(cluster, 1)
host.boot(NBD).run("/sbin/mke2fs -q -t ext4 -E lazy_itable_init=0 /dev/vda && mount /dev/vda /mnt && echo early >/mnt/early && sync")
host.run(f"save vm1 {DIR}/older")
host.run(f"restore {DIR}/older")
host.console().run("for i in 1 2 3 4 5; do echo confirmed >/mnt/synced$i; done; sync")
host.run(f"save vm1 {DIR}/latest")
os.mkfifo("pipe")
spawn("cat", "sh", "-c", "cat older >pipe")
restored = host.virsh(f"restore {DIR}/{'older' if CONTROL else 'pipe'}")
say("virsh restore:", restored.returncode, words_of(restored).rpartition("error: ")[2])
if restored.returncode == 0:
    host.console().run("echo late >/mnt/late && umount /mnt")
    host.run("destroy vm1")
lost = 5 - host.boot(NBD).attempt("mount /dev/vda /mnt && ls /mnt")[0].count("synced")
verdict(lost > 0, f"the older image was {'refused' if restored.returncode else 'restored'}, and {lost} of 5 synced files are gone")
