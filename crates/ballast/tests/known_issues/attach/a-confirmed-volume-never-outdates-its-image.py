#!/usr/bin/python3
"""A domain is saved, and the operator rightly confirms that its volume has not changed. Afterwards the volume is written by its bare name.

The restore should then be refused. With `control`, there is no `volume confirm`.
"""

from rig import CONTROL, DIR, Cluster, call, say, verdict, words_of
from virt import NBD, hypervisors

cluster = Cluster(1)
cluster.run("volume", "create", "vm1", "--size", "64M")
(host,) = hypervisors(cluster, 1)
host.boot(NBD).run("/sbin/mke2fs -q -t ext4 -E lazy_itable_init=0 /dev/vda && mount /dev/vda /mnt && echo old >/mnt/old && sync")
host.run(f"save vm1 {DIR}/image")
if not CONTROL:
    cluster.run("volume", "confirm", "vm1")
(DIR / "files").mkdir()
for it in range(5):
    (DIR / f"files/synced{it}").write_text("confirmed")
call("/sbin/mke2fs", "-q", "-t", "ext4", "-d", "files", "new.img", "64M").check_returncode()
call("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", "new.img", cluster.uri("vm1")).check_returncode()
restored = host.virsh(f"restore {DIR}/image")
say("qemu-img has put a new file system on the volume. virsh restore:", restored.returncode, words_of(restored).rpartition("error: ")[2])
if restored.returncode == 0:
    host.console().attempt("echo late >/mnt/late; umount /mnt")
    host.run("destroy vm1")
found = host.boot(NBD).attempt("mount /dev/vda /mnt && echo $(ls /mnt)")[0]
say("a fresh boot finds:", found)
verdict(
    restored.returncode == 0,
    f"the image was {'refused' if restored.returncode else 'restored'}, and {5 - found.count('synced')} of 5 newer files are gone",
)
