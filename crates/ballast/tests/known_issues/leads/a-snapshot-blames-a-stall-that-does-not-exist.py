#!/usr/bin/python3
"""One of a shared volume's two gateways is killed, and a snapshot is ordered about 3 s later. This tries up to four times.

The snapshot should be taken, or fail for a true reason. With `control`, it is ordered 8 s later.
"""

from rig import CONTROL, Cluster, block, connect, patiently, sleep, verdict, words_of

cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "--size", "4M", "--shared")
other = connect(cluster.unix("vm1", 1))
other.pwrite(block("one"), 0)
for number, delay in enumerate([8] if CONTROL else [3.2, 3, 3.6, 4]):
    doomed = patiently(lambda: connect(cluster.unix("vm1", 0)))
    doomed.pwrite(block("two"), 0)
    cluster.stop("gateway-0"), sleep(delay)
    said, stalled = words_of(cluster.attempt("snapshot", "create", f"vm1@try{number}")), cluster.json("status")["groups"]["stalled"]
    if "is stalled" in said and not stalled:
        verdict(True, f"no group is stalled, and it said: {said}")
    cluster.start("gateway-0")
verdict(False, said)
