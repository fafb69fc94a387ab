#!/usr/bin/python3
"""k-3: qemu-img copies an old snapshot onto a migration's target, while the source is connected and idle.

The source's newer bytes should survive. With `control`, the copy is of what the source's own export returns.
"""

from rig import CONTROL, DIR, Cluster, block, call, connect, peek, verdict

cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "--size", "1M")
source = connect(cluster.uri(cluster.run("volume", "attach", "vm1", "--holder", "source"), 0))
source.pwrite(block("old") * 256, 0)
cluster.run("snapshot", "create", "vm1@old")
target = cluster.uri(cluster.run("volume", "attach", "vm1", "--holder", "target", "--migrating"), 1)
(DIR / "copy").write_bytes(bytes((source if CONTROL else connect(cluster.uri("vm1@old", 0))).pread(1 << 20, 0)))
source.pwrite(block("new"), 0)
copied = call("timeout", "5", "qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", "copy", target)
found = peek(target)
verdict(
    found != "new",
    f"qemu-img ended with {copied.returncode}, the first block holds {found!r}, and the attachments are {cluster.attachments('vm1')}",
)
