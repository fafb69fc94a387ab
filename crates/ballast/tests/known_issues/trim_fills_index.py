"""Trimming a large clone fills every node's index, and other tenants get ENOSPC while the disks show as empty."""

from contextlib import suppress

import nbd
from rig import Cluster, verdict

cluster = Cluster("--nodes", 3)


def connect(volume):
    client = nbd.NBD()
    client.connect_uri(cluster.uri(volume))
    return client


cluster.run("volume", "create", "base", "neighbour", "--size", "64M")
connect("base").pwrite(b"x" * 4096, 0)
cluster.run("snapshot", "create", "base@1")
cluster.run("volume", "clone", "base@1", "vm")
cluster.run("volume", "resize", "vm", "--size", "20G")
vm, neighbour = connect("vm"), connect("neighbour")
for offset in range(64 << 20, 20 << 30, 32 << 20):
    with suppress(nbd.Error):
        vm.trim(32 << 20, offset)
try:
    for offset in range(0, 64 << 20, 4 << 20):
        neighbour.pwrite(b"y" * 4096, offset)
except nbd.Error as error:
    verdict(True, f"with {cluster.status()['used_bytes'] >> 20} MiB of 3 GiB used, a neighbour gets {error.errno}")
verdict(False, "the neighbour can write")
