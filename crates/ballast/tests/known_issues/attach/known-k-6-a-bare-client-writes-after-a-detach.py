#!/usr/bin/python3
"""k-6: a VM opens an attached volume by its bare name, on its holder's gateway, and reads a block. The holder writes that block and is
detached.

The VM's stale write should be refused still. With `control`, the holder is not detached.
"""

from contextlib import suppress

import nbd
from rig import CONTROL, Cluster, block, connect, peek, verdict

cluster = Cluster(1)
cluster.run("volume", "create", "vm1", "--size", "1M")
holder = connect(cluster.uri(cluster.run("volume", "attach", "vm1", "--holder", "one")))
holder.pwrite(block("old"), 0)
bare = connect(cluster.uri("vm1"))
remembered = bare.pread(4096, 0)
holder.pwrite(block("new"), 0)
holder.shutdown()
if not CONTROL:
    cluster.run("volume", "detach", "vm1", "--holder", "one")
with suppress(nbd.Error):
    bare.pwrite(remembered, 0)
found = peek(cluster.uri(cluster.run("volume", "attach", "vm1", "--holder", "one", "--force")))
verdict(found != "new", f"the first block holds {found!r}")
