#!/usr/bin/python3
"""A disk image has been archived with `tar --label`, or in the V7 format, and is given to `import --raw`. With `control` it is a plain
tar file."""

from rig import CONTROL, Cluster, finish, isolate, sh

isolate()
cluster, taken = Cluster(), []
sh("head -c 8M /dev/urandom >disk.raw")
for number, option in enumerate([""] if CONTROL else ["--label=monday", "--format=v7"]):
    sh(f"tar {option} -cf backup disk.raw")
    if cluster.do(f"snapshot import backup vm-{number} --raw", False)[0] == 0:
        if sh(f"qemu-img compare -f raw -F raw disk.raw {cluster.uri(f'vm-{number}')}", False)[0] == 1:
            taken.append(f"`tar {option}`")
finish(
    bool(taken),
    f"the archives of {' and '.join(taken)} were imported, and do not read as the disk" if taken else "no archive was taken for a disk",
)
