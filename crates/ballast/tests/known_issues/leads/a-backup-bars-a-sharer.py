#!/usr/bin/python3
"""Two VMs on one gateway share a volume. The first has written, and its QEMU backs the disk up to a file. After that job has ended,
the second makes its first write, of 64 KiB.
With `later`, the first has only read, and the second writes freely until the first writes for the first time.

No copy of the volume onto itself is made, so the second should write. With `control` there is no backup.
"""

import sys

from qemu import Qemu
from rig import CONTROL, Cluster, connect, sleep, until, verdict

cluster = Cluster(1)
cluster.run("volume", "create", "data", "--size", "64M", "--shared")
first = Qemu("first", "-drive", f"if=none,id=disk,format=raw,file={cluster.unix('data')}")
second = connect(cluster.unix("data"))


def first_writes():
    first.ask("human-monitor-command", command_line='qemu-io disk "write -P 1 0 4k"')


def second_writes(size):
    try:
        second.pwrite(b"\2" * size, 8 << 20)
    except Exception as error:
        return error.errno
    return "taken"


if "later" not in sys.argv:
    first_writes()
if not CONTROL:
    first.ask("drive-backup", device="disk", target="backup.qcow2", format="qcow2", sync="full")
    assert until(lambda: not first.ask("query-block-jobs"), 30)
sleep(5)
outcomes = [second_writes(64 << 10)]
first_writes()
outcomes += [sleep(1) or second_writes(4096) for _ in range(3)]
verdict(set(outcomes) != {"taken"}, f"the second sharer's writes: {outcomes}")
