#!/usr/bin/python3
"""QEMU copies a disk to a migration's target, as --copy-storage-all does, and both ends are one volume under its bare name.
By default both are local clients of one gateway. With `remote` they reach one gateway from beyond loopback, and the source has yet to
write.
With `shared` they use two gateways, and the volume has been shared for the migration, as qemu.md allows.

The volume should keep its data. With `control`, each end has an attachment.
"""

import sys

from qemu import Qemu
from rig import CONTROL, Cluster, call, connect, patiently, sleep, until, verdict

is_shared, is_remote = ("shared" in sys.argv and not CONTROL), "remote" in sys.argv
cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "--size", "64M")
call("qemu-io", "-f", "raw", "-c", "write -P 7 0 32M", "-c", "write -P 7 32M 32M", cluster.uri("vm1")).check_returncode()
if is_shared:
    cluster.run("volume", "share", "vm1")
if is_remote:
    address = cluster.from_afar().getpeername()[0]
    call("ip", "route", "replace", "local", address, "dev", "lo", "src", "192.0.2.1", "table", "local").check_returncode()


def name(*holder):
    return cluster.run("volume", "attach", "vm1", "--holder", *holder) if CONTROL else "vm1"


def drive(export, gateway):
    return ("-drive", f"if=none,id=disk,format=raw,discard=unmap,file={cluster.uri(export, gateway)}")


source = Qemu("source", *drive(name("source"), 0))
try:
    target = Qemu("target", *drive(name("target", "--migrating"), int(is_shared)))
except (AssertionError, OSError) as error:
    assert not CONTROL, error
    verdict(False, f"the target was refused: {error}")
if is_remote:
    assert call("ss", "-Htn", "src", "192.0.2.1", "dst", cluster.all["gateway-0"]["nbd"][6:]).stdout.count("ESTAB") >= 2
target.ask("nbd-server-start", addr={"type": "unix", "data": {"path": "copy.sock"}})
target.ask("nbd-server-add", device="disk", writable=True)
source.ask("drive-mirror", device="disk", target="nbd+unix:///disk?socket=copy.sock", format="raw", sync="full", mode="existing")


def jobs():
    return [it["status"] for it in source.ask("query-block-jobs")]


until(lambda: jobs() in ([], ["ready"]), 6)
state = "".join(jobs()) or "over"
target.process.kill(), sleep(1), source.process.kill(), sleep(1)
reader = patiently(lambda: connect(cluster.unix("vm1")))
lost = sum(bytes(reader.pread(1 << 20, it << 20)) != b"\7" * (1 << 20) for it in range(64))
verdict(lost > 0, f"the copy is {state}, and {lost} of the volume's 64 MiB have lost their data")
