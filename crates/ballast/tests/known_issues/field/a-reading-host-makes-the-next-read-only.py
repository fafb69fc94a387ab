#!/usr/bin/python3
"""An NVMe host reads a volume's bare name beside an attachment, and stays connected. After the detach, another host connects and writes.

That write should succeed. With `control`, nobody has read."""

from rig import CONTROL, Cluster, NvmeHost, verdict

cluster, prefix = Cluster(), "nqn.2027-01.local.ballast:"
HOLDER, READER, NEXT = (f"nqn.2027-01.example:{it}" for it in ("holder", "reader", "next"))
cluster.do("volume create db --size 4M")
for host in READER, NEXT:
    cluster.do(f"nvme allow db {host}")
holder = NvmeHost(cluster, 0, HOLDER, prefix + cluster.get(f"volume attach db --holder {HOLDER}")["export"])
holder.write("old")
if not CONTROL:
    (reader := NvmeHost(cluster, 0, READER, prefix + "db")).read()
holder.disconnect()
cluster.do(f"volume detach db --holder {HOLDER}")
has_written = NvmeHost(cluster, 0, NEXT, prefix + "db").can_write("new")
verdict(not has_written, f"the new host's write was {'taken' if has_written else 'refused'}")
