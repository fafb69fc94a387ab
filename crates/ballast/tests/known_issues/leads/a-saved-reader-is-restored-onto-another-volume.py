#!/usr/bin/python3
"""A domain has mounted a `<readonly/>` volume, and is saved. The volume is deleted, and another tenant's is made under its name.
The domain is restored, and reads a file for the first time.

The hook should refuse it. With `control`, the disk lacks `<readonly/>`.
"""

import newer  # noqa: F401
from rig import CONTROL, DIR, Cluster, call, connect, patiently, verdict, words_of
from virt import NBD, disk, hypervisors


def fill(data):
    cluster.run("volume", "create", "vm1", "--size", "16M")
    handle = connect(cluster.uri("vm1"))
    handle.pwrite(data, 0)
    handle.shutdown()


cluster = Cluster(1)
assert call("sh", "-c", "mkdir files && echo mine >files/file && mke2fs -q -t ext4 -d files image 16M").returncode == 0
fill((DIR / "image").read_bytes())
(host,) = hypervisors(cluster, 1)
host.boot(disk(NBD, "vm1", more="" if CONTROL else "<readonly/>")).run("mount -o ro /dev/vda /mnt && ls -l /mnt")
host.run(f"save vm1 {DIR}/saved")
patiently(lambda: cluster.run("volume", "delete", "vm1", "--yes"))
fill(b"other's\n" * (2 << 20))
restored = host.virsh(f"restore {DIR}/saved")
if restored.returncode:
    verdict(False, "it was refused: " + words_of(restored)[-150:])
verdict(True, f"it was restored, and its file that held 'mine' reads {host.console().run('cat /mnt/file')!r} with no error")
