#!/usr/bin/python3
"""Release 0.3 ($OLD_BALLAST) has made the cluster, and every daemon now runs this release. QEMU copies a shared volume onto itself
through two gateways, as --copy-storage-all does.

qemu.md says that its zeroing is refused. With `control`, `upgrade finish` has been run.
"""

import os
import signal

from qemu import Qemu
from rig import BALLAST, CONTROL, Cluster, call, connect, patiently, sleep, until, verdict

cluster = Cluster(2, program=os.environ["OLD_BALLAST"])
cluster.run("volume", "create", "vm1", "--size", "64M", "--shared")
cluster.stop(*cluster.all, number=signal.SIGTERM)
cluster.program = BALLAST
cluster.start(*cluster.all)
assert until(cluster.is_clean, 60, 0.5)
if CONTROL:
    patiently(lambda: cluster.run("upgrade", "finish", "--yes"))
patiently(lambda: call("qemu-io", "-f", "raw", "-c", "write -P 7 0 32M", "-c", "write -P 7 32M 32M", cluster.uri("vm1")).check_returncode())
source, target = (
    Qemu(name, "-drive", f"if=none,id=disk,format=raw,discard=unmap,file={cluster.unix('vm1', at)}")
    for at, name in enumerate(["source", "target"])
)
target.ask("nbd-server-start", addr={"type": "unix", "data": {"path": "copy.sock"}})
target.ask("nbd-server-add", device="disk", writable=True)
source.ask("drive-mirror", device="disk", target="nbd+unix:///disk?socket=copy.sock", format="raw", sync="full", mode="existing")
until(lambda: [it["status"] for it in source.ask("query-block-jobs")] in ([], ["ready"]), 10)
target.process.kill(), sleep(1), source.process.kill(), sleep(1)
reader = patiently(lambda: connect(cluster.unix("vm1")))
lost = sum(bytes(reader.pread(1 << 20, it << 20)) != b"\7" * (1 << 20) for it in range(64))
verdict(lost > 0, f"{lost} of the volume's 64 MiB have lost their data")
