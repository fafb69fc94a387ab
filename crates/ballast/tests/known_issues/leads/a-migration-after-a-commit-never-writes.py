#!/usr/bin/python3
"""Under libvirt and the hook, a domain has an external snapshot taken and is migrated. The snapshot is then merged back into the volume,
and the domain is migrated again. Nothing fails, so its guest should write.

With `save`, it is saved and restored in place of the second migration. With `control`, the first migration comes before the snapshot.
"""

import sys

from rig import CONTROL, DIR, Cluster, verdict, words_of
from virt import NBD, disk, hypervisors, write


def migrate(source, target):
    (DIR / "moved.xml").write_text(source.run("dumpxml --migratable vm1").replace(str(source.dir), str(target.dir)))
    source.run(f"migrate-setmaxdowntime vm1 2000; migrate --live vm1 {target.uri} tcp://127.0.0.1 --xml {DIR}/moved.xml --unsafe")


cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "--size", "64M")
first, second = hypervisors(cluster, 2)
first.boot(disk(NBD, "vm1")).run(write("before"))
snapshot = f"snapshot-create-as vm1 --disk-only --no-metadata --diskspec vda,file={DIR}/top.qcow2"
if CONTROL:
    migrate(first, second), second.run(snapshot)
else:
    first.run(snapshot), migrate(first, second)
second.console().run(write("meanwhile"))
second.run("blockcommit vm1 vda --active --pivot --wait --timeout 30")
if "save" in sys.argv:
    second.run(f"save vm1 {DIR}/image")
    done = second.virsh(f"restore {DIR}/image")
    verdict(done.returncode != 0, f"the restore ended with {done.returncode} {words_of(done)[-250:]}")
migrate(second, first)
answer = first.console().attempt(write("after"), 30)
verdict(answer != ("", 0), f"the guest's write {'ended' if answer else 'still waits'}, attached: {cluster.attachments('vm1')}")
