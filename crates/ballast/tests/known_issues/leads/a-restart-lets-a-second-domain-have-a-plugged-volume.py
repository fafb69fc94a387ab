#!/usr/bin/python3
"""Under libvirt and the hook, a private volume is plugged into a domain, which writes it. The gateway is restarted in good order while
that disk is idle. The volume is then plugged into a second domain, which should only read.
With `reader`, the second has it `<readonly/>`, and the first should go on writing.

With `control`, there is no restart.
"""

import signal
import sys
from pathlib import Path

from rig import CONTROL, DIR, Cluster, patiently, peek, say, verdict, words_of
from virt import NBD, disk, hypervisors, write


def plug(name, guest, more=""):
    Path("disk.xml").write_text(disk(NBD, "data", "vdb", more).replace("/run/ballast", str(host.dir)))
    done = host.virsh(f"attach-device {name} {DIR}/disk.xml")
    say(name, done.returncode, words_of(done)[-120:])
    if done.returncode == 0:
        guest.run("until [ -b /dev/vdb ]; do sleep 1; done; sleep 1")


is_reader = "reader" in sys.argv
cluster = Cluster(1)
[cluster.run("volume", "create", it, "--size", "64M") for it in ("vm1", "vm2", "data")]
(host,) = hypervisors(cluster, 1)
first = host.boot(disk(NBD, "vm1"))
plug("vm1", first)
first.run(write("first", "vdb"))
if not CONTROL:
    cluster.stop("gateway-0", number=signal.SIGTERM)
    cluster.start("gateway-0")
    patiently(lambda: peek(cluster.unix("vm1")))
second = host.boot(disk(NBD, "vm2"), number=2)
plug("vm2", second, "<readonly/>" * is_reader)
if is_reader:
    answer = first.attempt(write("again", "vdb"), 3)
    for _ in range(3):
        answer = answer or (host.virsh("resume vm1") and first.status(3))
else:
    second.attempt(write("second", "vdb"), 10)
found, state = peek(cluster.unix("data")), host.run("domstate vm1 --reason")
verdict(found != ("again" if is_reader else "first"), f"the first domain is {state}, and its block reads {found!r}")
