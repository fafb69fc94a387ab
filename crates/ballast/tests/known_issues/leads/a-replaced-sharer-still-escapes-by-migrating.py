#!/usr/bin/python3
"""Under libvirt and the hook, a shared volume is plugged into a domain. Its gateway stops, and its successor starts elsewhere with that
volume and writes it. The old domain is refused, and is then migrated. libvirt.md says that it gets no further.

With `renamed`, the old domain started with the volume, and the successor has another UUID. With `control`, it has the same.
"""

import signal
import sys
from pathlib import Path

from rig import CONTROL, DIR, Cluster, peek, say, until, verdict, words_of
from virt import VHOST, disk, hypervisors, write

is_renamed = "renamed" in sys.argv and not CONTROL
cluster = Cluster(3)
cluster.run("volume", "create", "vm1", "--size", "64M", "--shared")
home, second, third = hypervisors(cluster, 3)
own = disk(VHOST, "vm1")
if CONTROL or is_renamed:
    old = home.boot(own)
else:
    old = home.boot()
    cluster.run("vhost", "add", "vm1", "--dir", home.dir / "vhost")
    Path("disk.xml").write_text(own.replace("/run/ballast", str(home.dir)))
    home.run(f"attach-device vm1 {DIR}/disk.xml")
    old.run("until [ -b /dev/vda ]; do sleep 1; done; sleep 1")
old.run(write("old"))
cluster.stop("gateway-0", number=signal.SIGTERM)
second.boot(own, number=1 + is_renamed).run(write("successor"))
cluster.start("gateway-0")
assert not old.attempt(write("stale"), 5), "the old domain was not refused"
assert peek(cluster.unix("vm1", 1)) == "successor"
Path("moved.xml").write_text(home.run("dumpxml --migratable vm1").replace(str(home.dir), str(third.dir)))
done = home.virsh(f"migrate-setmaxdowntime vm1 2000; migrate --live vm1 {third.uri} tcp://127.0.0.1 --xml {DIR}/moved.xml")
say("the migration said:", done.returncode, words_of(done))
until(lambda: peek(cluster.unix("vm1", 1)) != "successor", 8, 1)
found = peek(cluster.unix("vm1", 1))
verdict(found != "successor", f"the successor's block reads {found!r}")
