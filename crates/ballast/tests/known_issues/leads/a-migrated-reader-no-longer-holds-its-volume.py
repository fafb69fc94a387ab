#!/usr/bin/python3
"""Under libvirt and the hook, a domain has an external snapshot taken, which makes its private volume the backing store of a file.
It is then migrated. Another domain that names the volume should still be refused, or it writes beneath the first.

With `commit`, the file is merged back into the volume instead, which should succeed. With `control`, there is no migration.
"""

import sys

from rig import CONTROL, DIR, Cluster, say, sleep, verdict, words_of
from virt import NBD, disk, hypervisors, write

cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "--size", "64M")
home, elsewhere = hypervisors(cluster, 2)
guest = home.boot(disk(NBD, "vm1"))
guest.run(write("mine"))
home.run(f"snapshot-create-as vm1 --disk-only --no-metadata --diskspec vda,file={DIR}/top.qcow2")
if not CONTROL:
    (DIR / "moved.xml").write_text(home.run("dumpxml --migratable vm1").replace(str(home.dir), str(elsewhere.dir)))
    home.run(f"migrate-setmaxdowntime vm1 2000; migrate --live vm1 {elsewhere.uri} tcp://127.0.0.1 --xml {DIR}/moved.xml --unsafe")
    home, elsewhere = elsewhere, home
    guest = home.console()
    sleep(2)
guest.run(write("more") + " seek=1000")
if "commit" in sys.argv:
    done = home.virsh("blockcommit vm1 vda --active --pivot --wait --timeout 30")
    verdict(done.returncode != 0, f"the commit ended with {done.returncode} {words_of(done)}")
done = elsewhere.create(disk(NBD, "vm1"), number=2)
say("the other domain's start ended with", done.returncode, words_of(done)[-120:])
if done.returncode == 0:
    other = elsewhere.console(2)
    elsewhere.run("resume vm2")
    assert other.status(90), "the guest did not boot"
    other.run(write("theirs"))
found = guest.run("dd if=/dev/vda bs=4k count=1 iflag=direct status=none | head -n 1")
verdict(found != "mine", f"the first guest's own block reads {found!r}")
