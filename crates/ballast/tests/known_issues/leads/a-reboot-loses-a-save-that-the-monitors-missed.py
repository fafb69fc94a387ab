#!/usr/bin/python3
"""A cluster is shut down, and a hypervisor saves its domain after two monitors have stopped. The hypervisor boots again, which
empties its directory of sockets and gives it a new boot id, and the monitors return.

Nothing has touched the private volume, so the domain should be restored. With `control` the monitors stop after the save.
With `restart` the gateway is only restarted, which passes too.
"""

import shutil
import signal
import sys

from rig import CONTROL, Cluster, call, sleep, until, verdict, words_of
from virt import NBD, disk, hypervisors

cluster = Cluster(1)
cluster.run("volume", "create", "vm1", "--size", "8M")
(host,) = hypervisors(cluster, 1)
host.run(f"define {host.xml(disk(NBD, 'vm1'))}; start vm1 --paused")
CONTROL or cluster.stop(*cluster.monitors[:2], number=signal.SIGTERM)
host.run("managedsave vm1")
cluster.stop(*cluster.monitors[:2], "gateway-0", number=signal.SIGTERM)
if "restart" not in sys.argv:
    shutil.rmtree(cluster.all["gateway-0"]["vhost"])
    call("mount", "--bind", "/proc/sys/kernel/random/uuid", "/proc/sys/kernel/random/boot_id").check_returncode()
cluster.start(*cluster.monitors[:2], "gateway-0")
assert until(cluster.is_clean, 60)
sleep(5)
if (done := host.virsh("start vm1")).returncode:
    verdict(True, f"the latest image was refused: {words_of(done).rpartition('Ballast disk: ')[2]}")
verdict(False, "the latest image was restored")
