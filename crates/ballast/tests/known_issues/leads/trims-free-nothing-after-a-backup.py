#!/usr/bin/python3
"""While a snapshot exists, a guest writes one block in every 64 KiB of a volume. The snapshot is deleted, and the guest then trims each
of those blocks.

The volume is then all holes, and should take no space. With `control`, there is no snapshot.
"""

from rig import CONTROL, Cluster, block, connect, sleep, until, verdict

cluster = Cluster(1)


def used():
    return sum(it["used_bytes"] for it in cluster.json("status")["nodes"]) >> 20


cluster.run("volume", "create", "vm1", "--size", "64M")
guest, places = connect(cluster.uri("vm1")), range(0, 64 << 20, 64 << 10)
CONTROL or cluster.run("snapshot", "create", "vm1@backup")
[guest.pwrite(block("file"), it) for it in places]
CONTROL or cluster.run("snapshot", "delete", "vm1@backup", "--yes")
sleep(8)
full = used()
[guest.trim(4096, it) for it in places]
until(lambda: used() < full / 4, 40, 1)
left = used()
guest.trim(32 << 20, 0), guest.trim(32 << 20, 32 << 20), sleep(3)
verdict(
    left >= full / 4,
    f"the nodes used {full} MiB, {left} MiB once every written block had been trimmed, and {used()} MiB once the whole volume had",
)
