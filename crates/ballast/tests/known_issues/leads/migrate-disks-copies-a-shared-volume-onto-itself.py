#!/usr/bin/python3
"""Under libvirt and the hook, a domain with a shared volume, marked <shareable/>, is migrated with `--copy-storage-all --migrate-disks
vda`.
Meanwhile the volume's other user writes blocks through a third gateway.

Every one of those writes should read back. With `control`, no disk is named, so libvirt leaves the shareable one alone.
"""

import random
import threading

from rig import CONTROL, Cluster, Later, block, connect, say, sleep, verdict, words_of
from virt import NBD, disk, hypervisors

BLOCKS = 32768
cluster = Cluster(3)
cluster.run("volume", "create", "vm1", "--size", "128M", "--shared")
other, versions, is_over = connect(cluster.uri("vm1", 2)), [0] * BLOCKS, threading.Event()
for it in range(128):
    other.pwrite(block("0") * 256, it << 20)
source, target = hypervisors(cluster, 2)
shareable = disk(NBD, "vm1", more="<shareable/>")
source.boot(shareable)


def keep_writing():
    count = 0
    while not is_over.is_set():
        at, count = random.randrange(BLOCKS), count + 1
        other.pwrite(block(str(count)), at * 4096)
        versions[at] = count
        sleep(0.001)
    return count


writer = Later(keep_writing)
moved = source.migrate(target, shareable, options="--copy-storage-all" + ("" if CONTROL else " --migrate-disks vda"))
is_over.set()
assert isinstance(count := writer.wait(30), int), count
say("virsh migrate:", moved.returncode, words_of(moved))
data = b"".join(bytes(other.pread(1 << 20, it << 20)) for it in range(128))
lost = sum(data[at * 4096 : at * 4096 + 4096] != block(str(it)) for at, it in enumerate(versions))
verdict(
    lost > 0,
    f"the migration {'failed' if moved.returncode else 'succeeded'}, and {lost} blocks have lost their last write, among {count} "
    f"acknowledged writes",
)
