#!/usr/bin/python3
"""QEMU copies a disk onto itself through one gateway's bare name, with no zeroing. Its guest has written, and is busy reading as the copy
begins. The guest then writes while the target's QEMU is paused for a moment, with some of the copy still to pass on.

The copy should be refused, and the guest's write should stay. With `control`, the guest does not read.
"""

import signal
import socket

from qemu import Qemu
from rig import CONTROL, Cluster, Later, call, connect, say, sleep, spawn, verdict


def pump(source, target):
    """The link between the hypervisors stalls for 200 ms as the first data comes, as after a lost packet."""
    has_stalled = False
    while data := source.recv(1 << 17):
        if len(data) > 4096 and not has_stalled:
            has_stalled = True
            sleep(0.2)
        target.sendall(data)


def link(listener):
    near, far = listener.accept()[0], socket.socket(socket.AF_UNIX)
    far.connect("copy.sock")
    Later(lambda: pump(far, near)), pump(near, far)


cluster = Cluster(1)
cluster.run("volume", "create", "vm1", "--size", "128M")
drive = "-drive", f"if=none,id=disk,format=raw,file={cluster.unix('vm1')}"
source = Qemu("source", *drive)
# The guest's requests go through its QEMU's own connection.
source.ask("nbd-server-start", addr={"type": "unix", "data": {"path": "guest.sock"}})
source.ask("nbd-server-add", device="disk", writable=True)
guest = "nbd+unix:///disk?socket=guest.sock"
call("qemu-io", "-f", "raw", "-c", "write -P 7 0 128M", guest).check_returncode()
target = Qemu("target", *drive)
target.ask("nbd-server-start", addr={"type": "unix", "data": {"path": "copy.sock"}})
target.ask("nbd-server-add", device="disk", writable=True)
listener = socket.create_server("link.sock", family=socket.AF_UNIX)
Later(lambda: link(listener))
reads = spawn("reads", "qemu-img", "bench", "-f", "raw", "-d", 16, "-s", 4096, "-c", 1 if CONTROL else 10**8, guest)
sleep(1)
copy = {"target": "nbd+unix:///disk?socket=link.sock", "format": "raw", "sync": "full", "mode": "existing"}
source.ask("drive-mirror", device="disk", speed=16 << 20, **copy)
sleep(1.5)
reads.kill()
say("the copy:", source.ask("query-block-jobs"))
target.process.send_signal(signal.SIGSTOP)
sleep(2)
call("qemu-io", "-f", "raw", "-c", "write -P 9 0 128M", guest).check_returncode()
reader = connect(cluster.unix("vm1"))


def count_old():
    return sum(bytes(reader.pread(1 << 20, it << 20)) != b"\x09" * (1 << 20) for it in range(128))


assert count_old() == 0, "the guest's write was not taken"
target.process.send_signal(signal.SIGCONT)
sleep(3)
lost = count_old()
verdict(lost > 0, f"{lost} MiB of the guest's write have gone back to the old data")
