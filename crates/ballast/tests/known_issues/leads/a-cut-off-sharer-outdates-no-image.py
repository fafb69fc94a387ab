#!/usr/bin/python3
"""A domain on a shared volume is saved while another gateway, which has that volume open, is cut off from the monitors.
A client there then writes the volume. The disk is not <shareable/>, so the image should be refused.

With `control`, nothing is cut off.
"""

from rig import CONTROL, DIR, Cluster, block, call, connect, peek, sleep, verdict, words_of
from virt import NBD, disk, hypervisors, write

cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "--size", "64M", "--shared")
(host,) = hypervisors(cluster, 1)
host.boot(disk(NBD, "vm1")).run(write("mine"))
other = connect(cluster.unix("vm1", 1))
if not CONTROL:
    own, monitors = cluster.all["gateway-1"]["host"], ", ".join(cluster.all[it]["host"] for it in cluster.monitors)
    rules = f"ip saddr {own} ip daddr {{ {monitors} }} drop; ip daddr {own} ip saddr {{ {monitors} }} drop;"
    call("nft", f"table ip cut {{ chain input {{ type filter hook input priority 0; {rules} }}; }}").check_returncode()
host.run(f"save vm1 {DIR}/image")
sleep(6)
other.pwrite(block("theirs"), 0)
call("nft", "flush", "ruleset"), other.shutdown(), sleep(3)
done = host.virsh(f"restore {DIR}/image")
verdict(done.returncode == 0, f"the volume holds {peek(cluster.unix('vm1'))!r}, and the restore gave {words_of(done)[-100:] or 0}")
