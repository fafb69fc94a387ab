#!/usr/bin/python3
"""Some time after a restore of the monitors, a sharing domain starts. Its hypervisor dies, and it is started on another without its
shared disk, which is then plugged in.

Its write should end. With `control`, the monitors have never been restored.
"""

from rig import CONTROL, DIR, Cluster, patiently, peek, until, verdict
from virt import NBD, VHOST, disk, hypervisors, write

cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "--size", "8M", "--shared")
cluster.run("volume", "create", "other", "--size", "1M")
if not CONTROL:
    cluster.run("monitor", "backup", "backup")
    cluster.restore("backup").check_returncode()
    cluster.start(*cluster.monitors, *cluster.nodes, "gateway-0", "gateway-1")
    assert until(cluster.is_clean, 60, 0.5)
    for gateway in 0, 1:
        patiently(lambda it=gateway: peek(cluster.unix("other", it)), 60)
first, second = hypervisors(cluster, 2)
first.boot(disk(VHOST, "vm1")).run(write("old"))
cluster.stop("gateway-0")
first.virsh("destroy vm1")
new = second.boot(disk(VHOST, "other"))
(DIR / "disk.xml").write_text(disk(NBD, "vm1", "vdb").replace("/run/ballast", str(second.dir)))
second.run(f"attach-device vm1 {DIR}/disk.xml")
new.run("until [ -b /dev/vdb ]; do sleep 1; done")
answer = new.attempt(write("new", "vdb"), 30)
verdict(not answer, f"the guest's write {'has ended' if answer else 'still waits'}")
