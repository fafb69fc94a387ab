#!/usr/bin/python3
"""QEMU copies a disk onto itself through one gateway's bare name, with no zeroing, and its guest has yet to write. The gateway is reloaded.
The guest then writes while the target's QEMU is paused for a moment, with some of the copy still to pass on.

The guest's write should stay. With `control`, there is no reload.
"""

import signal

from qemu import Qemu
from rig import CONTROL, Cluster, call, connect, sleep, verdict

cluster = Cluster(1)
cluster.run("volume", "create", "vm1", "--size", "32M")
call("qemu-io", "-f", "raw", "-c", "write -P 7 0 32M", cluster.uri("vm1")).check_returncode()
drive = "-drive", f"if=none,id=disk,format=raw,file={cluster.unix('vm1')}"
source, target = Qemu("source", *drive), Qemu("target", *drive)
target.ask("nbd-server-start", addr={"type": "unix", "data": {"path": "copy.sock"}})
target.ask("nbd-server-add", device="disk", writable=True)
copy = {"target": "nbd+unix:///disk?socket=copy.sock", "format": "raw", "sync": "full", "mode": "existing"}
source.ask("drive-mirror", device="disk", speed=1 << 20, buf_size=1 << 20, **copy)
sleep(2)
if not CONTROL:
    cluster.send("gateway-0", signal.SIGUSR2)
sleep(5)
target.process.send_signal(signal.SIGSTOP)
sleep(2.5)
source.ask("human-monitor-command", command_line='qemu-io disk "write -P 9 0 32M"')
reader = connect(cluster.unix("vm1"))


def count_old():
    return sum(bytes(reader.pread(1 << 20, it << 20)) != b"\x09" * (1 << 20) for it in range(32))


assert count_old() == 0, "the guest's write was not taken"
target.process.send_signal(signal.SIGCONT)
sleep(3)
lost = count_old()
verdict(lost > 0, f"{lost} MiB of the guest's write have gone back to the old data")
