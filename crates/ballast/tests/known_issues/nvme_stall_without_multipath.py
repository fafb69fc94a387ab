"""A write that a stalled group keeps waiting fails in an NVMe host without the kernel's multipath.

Linux gives up after six timeouts. Here each is 3 s, and not the usual 30.
"""

import signal
import time

from guest import Guest
from rig import Cluster, until, verdict

cluster = Cluster("--nodes", 3)
guests = usual, without = [Guest("kernel", f"nvme_core.multipath={choice}") for choice in "YN"]
for number, guest in enumerate(guests):
    guest.connect(cluster, f"disk-{number}")
    guest.run("echo 3 >/sys/module/nvme_core/parameters/io_timeout")
    guest.run("for it in /sys/block/nvme*/queue/io_timeout; do [ ! -e $it ] || echo 3000 >$it; done")
for node in cluster.nodes[:2]:
    cluster.send(node, signal.SIGSTOP)
for guest in guests:
    guest.begin_write()
until(without.has_failed, 200, step=1)
time.sleep(5)
if usual.has_failed():
    verdict(True, "the host with multipath got an error")
has_failed = without.has_failed()
verdict(has_failed, "only the host without multipath got an error" if has_failed else "both hosts waited")
