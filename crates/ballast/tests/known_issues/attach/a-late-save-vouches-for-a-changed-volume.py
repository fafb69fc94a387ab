#!/usr/bin/python3
"""A domain is saved while its gateway is stopped. A tool that has been waiting for that gateway writes the volume as soon as it is back.

The restore should be refused, or else the tool. With `control`, the tool comes three seconds later.
"""

import signal

from rig import CONTROL, DIR, Cluster, call, say, sleep, until, verdict, words_of
from virt import VHOST, hypervisors

cluster = Cluster(1)
cluster.run("volume", "create", "vm1", "--size", "64M")
(host,) = hypervisors(cluster, 1)
host.boot(VHOST).run("/sbin/mke2fs -q -t ext4 -E lazy_itable_init=0 /dev/vda && mount /dev/vda /mnt && echo old >/mnt/old && sync")
(DIR / "files").mkdir()
for it in range(5):
    (DIR / f"files/synced{it}").write_text("confirmed")
call("/sbin/mke2fs", "-q", "-t", "ext4", "-d", "files", "new.img", "8M").check_returncode()
cluster.stop("gateway-0", signal.SIGTERM)
host.run(f"save vm1 {DIR}/image")
cluster.start("gateway-0")
sleep(3 * CONTROL)
wrote = until(lambda: call("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", "new.img", cluster.uri("vm1")).returncode == 0, 20, 0.05)
assert wrote and until(lambda: not cluster.attachments("vm1"), 20)
restored = host.virsh(f"restore {DIR}/image")
say("qemu-img has put a new file system on the volume. virsh restore:", restored.returncode, words_of(restored).rpartition("error: ")[2])
if restored.returncode == 0:
    host.console().attempt("echo late >/mnt/late; umount /mnt")
    host.run("destroy vm1")
found = host.boot(VHOST).attempt("mount /dev/vda /mnt && echo $(ls /mnt)")[0]
say("a fresh boot finds:", found)
verdict(
    restored.returncode == 0,
    f"the image was {'refused' if restored.returncode else 'restored'}, and {5 - found.count('synced')} of 5 newer files are gone",
)
