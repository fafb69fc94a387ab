#!/usr/bin/python3
"""Both sides of a migration use one gateway. The target's first write, of zeroes, waits as it should. Then qemu-img looks at the volume.

The source should go on reading. With `control`, qemu-img is not run.
"""

from rig import CONTROL, Cluster, Later, block, call, connect, sleep, verdict

cluster = Cluster(1)
cluster.run("volume", "create", "vm1", "--size", "64M")
source = connect(cluster.uri(cluster.run("volume", "attach", "vm1", "--holder", "source")))
source.pwrite(block("one"), 1 << 20)
target = connect(cluster.uri(cluster.run("volume", "attach", "vm1", "--holder", "target", "--migrating")))
Later(lambda: target.zero(16 << 20, 1 << 20))
sleep(1)
if not CONTROL:
    call("qemu-img", "info", cluster.uri("vm1")).check_returncode()
read = Later(lambda: bytes(source.pread(4096, 1 << 20))).wait(35)
verdict(read != block("one"), f"the source's read {'has ended' if read else 'had not ended after 35 s'}")
