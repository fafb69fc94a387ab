#!/usr/bin/python3
"""Under release 0.2 a vhost guest's QEMU is frozen and its gateway stops. The operator takes it for dead, and gives `volume
forget-guests`. The cluster takes the step to this release.
An increment is imported into the volume through another gateway, and then the QEMU is thawed.

Its guest should be refused, as it is under 0.2, which `stay` shows. With `control`, a plain client writes the same bytes through that
other gateway.
"""

import os
import signal
import sys

from machine import boot
from rig import BALLAST, CONTROL, Cluster, patiently, peek, poke, sleep, until, verdict, words_of
from virt import write

cluster = Cluster(2, program=os.environ["OLD_BALLAST"])
cluster.run("volume", "create", "vm1", "twin", "--size", "4M")
path = cluster.run("vhost", "add", "vm1", "--dir", cluster.all["gateway-0"]["vhost"])
qemu, guest = boot(f"-chardev socket,id=disk,path={path},reconnect=1 -device vhost-user-blk-pci,chardev=disk")
guest.run(write("old"))
qemu.send_signal(signal.SIGSTOP)
cluster.stop("gateway-0", number=signal.SIGTERM)
cluster.run("volume", "forget-guests", "vm1")
if "stay" not in sys.argv:
    cluster.stop(*cluster.all, number=signal.SIGTERM)
    cluster.program = BALLAST
    cluster.start(*cluster.monitors, *cluster.nodes, "gateway-1")
assert until(cluster.is_clean, 60)
if CONTROL:
    patiently(lambda: poke(cluster.uri("vm1", 1), "new"))
else:
    for word in "old\n", "new":
        patiently(lambda: poke(cluster.uri("twin", 1), word)), cluster.run("snapshot", "create", f"twin@{word.strip()}")
    through = "--gateway", cluster.all["gateway-1"]["nbd"]
    cluster.run("snapshot", "export", "twin@new", "stream", "--from", "twin@old", *through)
    cluster.run("snapshot", "create", "vm1@old")
    if (imported := cluster.attempt("snapshot", "import", "stream", "vm1", *through)).returncode:
        verdict(False, "the import was refused: " + words_of(imported))
cluster.start("gateway-0"), qemu.send_signal(signal.SIGCONT)
guest.attempt(write("stale"), 15), qemu.kill(), sleep(1)
found = patiently(lambda: peek(cluster.uri("vm1", 1)))
verdict(found != "new", f"the block was given 'new', and holds {found!r}")
