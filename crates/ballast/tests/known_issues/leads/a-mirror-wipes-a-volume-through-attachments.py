#!/usr/bin/python3
"""QEMU copies a disk to a migration's target, as --copy-storage-all does, and both ends are one volume on one gateway.
By default the volume is shared, and each end has an attachment of its own. With `token` it is private, and the target has been
started with its source's command line, so that both have one attachment.

The volume should keep its data. With `control`, both ends use the bare name.
"""

import sys

from qemu import Qemu
from rig import CONTROL, Cluster, call, connect, patiently, sleep, until, verdict

has_one_token = "token" in sys.argv
cluster = Cluster(1)
cluster.run("volume", "create", "vm1", "--size", "64M", *([] if has_one_token else ["--shared"]))
call("qemu-io", "-f", "raw", "-c", "write -P 7 0 32M", "-c", "write -P 7 32M 32M", cluster.uri("vm1")).check_returncode()


def name(*holder):
    return "vm1" if CONTROL else cluster.run("volume", "attach", "vm1", "--holder", *holder)


def drive(export):
    return ("-drive", f"if=none,id=disk,format=raw,discard=unmap,file={cluster.unix(export)}")


first = name("source")
source = Qemu("source", *drive(first))
target = Qemu("target", *drive(first if has_one_token else name("target", "--migrating")))
target.ask("nbd-server-start", addr={"type": "unix", "data": {"path": "copy.sock"}})
target.ask("nbd-server-add", device="disk", writable=True)
source.ask("drive-mirror", device="disk", target="nbd+unix:///disk?socket=copy.sock", format="raw", sync="full", mode="existing")


def jobs():
    return [it["status"] for it in source.ask("query-block-jobs")]


until(lambda: jobs() in ([], ["ready"]), 10)
state = "".join(jobs()) or "over"
target.process.kill(), sleep(1), source.process.kill(), sleep(1)
reader = patiently(lambda: connect(cluster.unix(first)))
lost = sum(bytes(reader.pread(1 << 20, it << 20)) != b"\7" * (1 << 20) for it in range(64))
verdict(lost > 0, f"the copy is {state}, and {lost} of the volume's 64 MiB have lost their data")
