#!/usr/bin/python3
"""guards-14. A node has joined, and is revoked before its first start. It starts, is reinstated, and is started again if it has ended.
It should then serve.

With `control` it has run once before it is revoked.
"""

from deployed import Cluster
from rig import CONTROL, DIR, say, sleep, until, verdict, words_of

cluster = Cluster(gateways=0)
assert cluster.join(cluster.token("node"), "node-3").returncode == 0


def is_up():
    return any(it["name"] == "node-3" and it["state"] != "down" for it in cluster.status()["nodes"])


if CONTROL:
    cluster.start("node-3")
    assert until(is_up, 30)
    cluster.terminate("node-3")
cluster.run("credential", "revoke", "node-3")
sleep(1)
cluster.start("node-3")
until(lambda: not cluster.is_alive("node-3"), 8)
say("reinstate:", words_of(cluster.attempt("credential", "reinstate", "node-3")))
sleep(1)
if not cluster.is_alive("node-3"):
    cluster.start("node-3")
if until(lambda: is_up() and cluster.is_alive("node-3"), 25, 0.5):
    verdict(False, "the reinstated node is up")
say("health:", words_of(cluster.attempt("health")))
verdict(
    True,
    f"nobody removed the node, and once reinstated it exits with {cluster.running['node-3'].poll()}: "
    + cluster.log("node-3").splitlines()[-1].replace(str(DIR), "."),
)
