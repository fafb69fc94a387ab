#!/usr/bin/python3
"""Under libvirt and the hook, a private volume is plugged into a domain, which writes it. The gateway is restarted in good order.
Once that is back, the idle disk is unplugged, and plugged into a second domain, which should write it.

With `vhost`, that is the transport. With `control`, there is no restart.
"""

import signal
import sys
from pathlib import Path

from rig import CONTROL, DIR, Cluster, patiently, peek, sleep, until, verdict, words_of
from virt import NBD, VHOST, disk, hypervisors, write

cluster = Cluster(1)
[cluster.run("volume", "create", it, "--size", "64M") for it in ("other", "data")]
(host,) = hypervisors(cluster, 1)
if "vhost" in sys.argv:
    cluster.run("vhost", "add", "data")
Path("disk.xml").write_text(disk(VHOST if "vhost" in sys.argv else NBD, "data").replace("/run/ballast", str(host.dir)))
first, second = host.boot(), host.boot(number=2)
host.run(f"attach-device vm1 {DIR}/disk.xml")
first.run(f"until [ -b /dev/vda ]; do sleep 1; done; sleep 1; {write('first')} conv=sync,fsync")
if not CONTROL:
    cluster.stop("gateway-0", number=signal.SIGTERM), cluster.start("gateway-0")
    patiently(lambda: peek(cluster.unix("other")))
sleep(5)
host.run(f"detach-device vm1 {DIR}/disk.xml")
assert until(lambda: "vda" not in host.run("domblklist vm1"), 20)
sleep(1)
if (done := host.virsh(f"attach-device vm2 {DIR}/disk.xml")).returncode:
    verdict(True, f"the second domain cannot have the disk: {words_of(done)[-150:]}")
second.run("until [ -b /dev/vda ]; do sleep 1; done; sleep 1")
answer = second.attempt(write("second"), 10)
found, state = peek(cluster.unix("data")), host.run("domstate vm2 --reason")
verdict(found != "second", f"the second domain is {state}, its write gave {answer}, and the block reads {found!r}")
