#!/usr/bin/python3
"""The connection from virsh to a migration's target breaks just as the target answers the last step. libvirt then says that the
migration has
failed, and resumes the source, but the target runs too. libvirt leaves that case to whatever locks the disks.

The source goes on, and syncs five files. Then the target's copy of the guest writes. The volume should have stayed with the source.
With `vhost` the disk is on vhost-user-blk. With `control`, the connection breaks one message earlier, so that the target never runs.
"""

import select
import socket
import struct
import sys

from rig import CONTROL, DIR, Cluster, Later, say, sleep, verdict, words_of
from virt import NBD, VHOST, hypervisors

FINISH = 306  # REMOTE_PROC_DOMAIN_MIGRATE_FINISH3_PARAMS
kind = VHOST if "vhost" in sys.argv else NBD
cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "--size", "64M")
here, there = hypervisors(cluster, 2)


def proxy(listener):
    near, far = listener.accept()[0], socket.socket(socket.AF_UNIX)
    far.connect(f"{there.dir}/libvirt/libvirt-sock")
    with near, far:
        while True:
            source = select.select([near, far], [], [])[0][0]
            head = source.recv(16, socket.MSG_WAITALL)
            length, _, _, procedure = struct.unpack(">4I", head)
            message = head + source.recv(length - 16, socket.MSG_WAITALL)
            if procedure == FINISH and source is (near if CONTROL else far):
                return "cut"
            (far if source is near else near).sendall(message)


listener = socket.create_server(str(DIR / "proxy"), family=socket.AF_UNIX)
cut = Later(lambda: proxy(listener))
source = here.boot(kind)
source.run("/sbin/mke2fs -q -t ext4 -E lazy_itable_init=0 /dev/vda && mount /dev/vda /mnt && echo early >/mnt/early && sync")
direct, there.uri = there.uri, f"qemu+unix:///session?socket={DIR}/proxy"
migrated = here.migrate(there, kind)
there.uri = direct
assert cut.wait(5) == "cut" and migrated.returncode != 0, words_of(migrated)
sleep(1)
states = [it.virsh("domstate vm1").stdout.strip() or "gone" for it in (here, there)]
say("virsh migrate:", words_of(migrated), "- the source is", states[0], "and the target is", states[1])
if not source.attempt("for i in 1 2 3 4 5; do echo confirmed >/mnt/synced$i; done; sync", 20):
    verdict(states[1] != "running", f"the source can confirm no write, and the target is {states[1]}")
say("the source has synced five files:", cluster.attachments("vm1"))
if states[1] == "running":
    wrote = there.console().attempt("echo late >/mnt/late && umount /mnt", 15)
    say("the target's write has", "ended:" if wrote else "not ended:", cluster.attachments("vm1"))
    there.run("destroy vm1")
goes_on = source.attempt("dd if=/dev/vda of=/dev/null bs=4k count=1 iflag=direct status=none", 15)
here.run("destroy vm1")
found = here.boot(kind).run("mount /dev/vda /mnt && echo $(ls /mnt)").splitlines()[-1]
say("a fresh boot finds:", found)
lost = 5 - found.count("synced")
verdict(
    lost > 0 or not goes_on,
    f"the migration failed, the source {'kept' if goes_on else 'lost'} its disk, and {lost} of its 5 synced files are gone",
)
