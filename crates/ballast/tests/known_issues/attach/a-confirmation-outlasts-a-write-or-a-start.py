#!/usr/bin/python3
"""`volume confirm` lasts until the next start or write. Here a shared volume is confirmed while a reader has it open, and is then
written. The saved domain's disk is not `<shareable/>`, so its image must be refused. With `control`, there is no reader.

With `readonly`, the domain only reads a private volume. Its latest image is confirmed and restored, and then one from before a write.
With `control` too, nothing is confirmed."""

import sys

from rig import CONTROL, DIR, Cluster, block, connect, sleep, verdict, words_of
from virt import NBD, disk, hypervisors

cluster, is_reader = Cluster(1), "readonly" in sys.argv
cluster.run("volume", "create", "vm1", "--size", "64M")
(host,) = hypervisors(cluster, 1)


def save(name):
    assert host.create(disk(NBD, "vm1", more="<readonly/>" * is_reader)).returncode == 0
    host.run(f"save vm1 {DIR}/{name}")


def change():
    writer = connect(cluster.uri("vm1"))
    writer.pwrite(block("newer"), 0), writer.shutdown(), sleep(2)


if is_reader:
    save("old"), change(), save("latest")
    if not CONTROL:
        cluster.run("volume", "confirm", "vm1")
    host.run(f"restore {DIR}/latest"), host.run("destroy vm1")
else:
    cluster.run("volume", "share", "vm1")
    save("old"), sleep(3)
    reader = None if CONTROL else connect(cluster.uri("vm1"))
    cluster.run("volume", "confirm", "vm1")
    if reader:
        reader.shutdown()
    sleep(3), change()
done = host.virsh(f"restore {DIR}/old")
verdict(done.returncode == 0, "the image from before the write: " + (words_of(done)[-170:] if done.returncode else "it was restored"))
