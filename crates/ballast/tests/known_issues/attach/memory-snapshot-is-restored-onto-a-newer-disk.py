#!/usr/bin/python3
"""A guest's memory is snapshotted to a file. The guest goes on, syncs more files, and is saved. Then the older image is restored.

The hook should refuse it. With `control`, the domain is saved and restored in place of the snapshot, which makes an image of the same
moment.
"""

from rig import CONTROL, DIR, Cluster, say, verdict, words_of
from virt import NBD, hypervisors

cluster = Cluster(1)
cluster.run("volume", "create", "vm1", "--size", "64M")
(host,) = hypervisors(cluster, 1)
guest = host.boot(NBD)
guest.run("/sbin/mke2fs -q -t ext4 -E lazy_itable_init=0 /dev/vda && mount /dev/vda /mnt && echo early >/mnt/early && sync")
if CONTROL:
    host.run(f"save vm1 {DIR}/older")
    host.run(f"restore {DIR}/older")
    guest = host.console()
else:
    host.run(f"snapshot-create-as vm1 one --no-metadata --live --memspec file={DIR}/older --diskspec vda,snapshot=no")
guest.run("for i in 1 2 3 4 5; do echo confirmed >/mnt/synced$i; done; sync")
host.run(f"save vm1 {DIR}/latest")
say("the guest has synced five files since the older image was written, and has been saved again")
restored = host.virsh(f"restore {DIR}/older")
say("virsh restore older:", restored.returncode, words_of(restored))
if restored.returncode == 0:
    host.console().run("echo late >/mnt/late && umount /mnt")
    host.run("destroy vm1")
guest = host.boot(NBD)
found = guest.run("mount /dev/vda /mnt && echo $(ls /mnt)").splitlines()[-1]
say("a fresh boot finds:", found)
lost = 5 - found.count("synced")
verdict(lost > 0, f"the older image was {'refused' if restored.returncode else 'restored'}, and {lost} of 5 synced files are gone")
