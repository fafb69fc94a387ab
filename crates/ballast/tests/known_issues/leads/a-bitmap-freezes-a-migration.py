#!/usr/bin/python3
"""Under libvirt and the hook, a domain is migrated whose volume holds a qcow2 image with a persistent bitmap, as incremental backups make.

QEMU marks the bitmap as in use before it lets the guest run on the target. With `control`, the image has no bitmap.
With `anywhere`, the migration may fail if the guest goes on at its source.
"""

import sys

from rig import CONTROL, Cluster, Later, call, say, verdict, words_of
from virt import NBD, disk, hypervisors, write

cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "--size", "128M")
call("qemu-img", "create", "-f", "qcow2", cluster.unix("vm1"), "64M").check_returncode()
if not CONTROL:
    call("qemu-img", "bitmap", "--add", cluster.unix("vm1"), "monday").check_returncode()
source, target = hypervisors(cluster, 2)
own = disk(NBD, "vm1").replace("type='raw'", "type='qcow2'")
guest = source.boot(own)
guest.run(write("before"))
done = Later(lambda: source.migrate(target, own)).wait(45)
if done is None:
    say(words_of(cluster.attempt("status")))
    say("confirm:", words_of(cluster.attempt("volume", "confirm", "vm1")))
    states = [it.run("domstate vm1 --reason") for it in (source, target)]
    verdict(True, f"the migration has not ended in 45 s, and the domain is {states}: {cluster.attachments('vm1')}")
say([words_of(it.virsh("domstate vm1 --reason")) for it in (source, target)], cluster.attachments("vm1"))
answer = done.returncode == 0 and target.console().attempt(write("after"), 20)
if done.returncode and "anywhere" in sys.argv:
    answer = guest.attempt(write("after"), 20)
verdict(not answer or answer[1] != 0, f"the migration ended with {done.returncode} {words_of(done)}, and the next write with {answer}")
