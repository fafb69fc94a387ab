#!/usr/bin/python3
"""`join` requires --rack once racks are the failure domains. But it goes by what its token says, so with a token from before
`config set failure-domain rack` a host joins in a rack called "default". That counts as a rack of its own, nothing warns of it,
and groups get two copies in the rack where the host really stands.

The control makes its token after the change. That join is refused, and is then given its rack."""

import time

from rig import IS_CONTROL, MIB, Cluster, finish, isolate

isolate()
cluster = Cluster({f"h{it}": f"r{it}" for it in range(3)})
cluster.do("config", "set", "failure-domain", "rack")
if IS_CONTROL:
    cluster.token = cluster.do("token", "node").strip()
try:
    cluster.join("new", None, "a", 256 * MIB)
except AssertionError as refusal:
    print("the join was refused:", str(refusal).split(": ", 1)[1].strip())
    cluster.join("new", "r0", "a", 256 * MIB)
if not cluster.until(lambda it: len(it["nodes"]) == 4, 20):
    finish(False, "the node without a rack was not admitted")
time.sleep(3)
assert cluster.until_clean()
cluster.show("tree")
health = cluster.show("health")
# The new host stands in r0, beside h0.
cluster.do("volume", "create", "v", "--size", "1G")
crowded = sum({"h0-a", "new-a"} <= set(cluster.get("volume", "locate", "v", it * 4 * MIB)["acting"]) for it in range(100))
rack = next(it["rack"] for it in cluster.status()["nodes"] if it["host"] == "new")
finish(
    crowded > 0 and health.returncode == 0,
    f"the new host joined in rack {rack!r}, health gives {health.returncode}, and {crowded} of 100 chunks have two copies in its real rack",
)
