#!/usr/bin/python3
"""A migration's target has its volume open. The source's gateway restarts, and before the source has reconnected, somebody reads the
bare name on the target's gateway, and leaves.

The source, whose attachment stands, should be served again. With `control`, there is no reader.
"""

import signal

from rig import CONTROL, Cluster, Later, block, connect, patiently, peek, poke, say, verdict

cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "--size", "1M")
export = cluster.uri(cluster.run("volume", "attach", "vm1", "--holder", "source"), 0)
source = connect(export)
source.pwrite(block("one"), 0)
target = connect(cluster.uri(cluster.run("volume", "attach", "vm1", "--holder", "target", "--migrating"), 1))
cluster.stop("gateway-0", number=signal.SIGTERM)
if not CONTROL:
    say("the reader got:", Later(lambda: peek(cluster.uri("vm1", 1))).wait(15))
cluster.start("gateway-0")
outcome = Later(lambda: patiently(lambda: poke(export, "two"), 20) or "served").wait(25)
verdict(outcome != "served", f"the source's write: {outcome or 'waits'}; the attachments are {cluster.attachments('vm1')}")
