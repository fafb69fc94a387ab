#!/usr/bin/python3
"""A volume is encrypted by QEMU, as encryption.md describes, and is migrated between two attachments with no libvirt. QEMU is told to
copy the disk, as --copy-storage-all does,
while the source is connected and idle. It begins by zeroing its target, and those zeroes reach the gateway encrypted.

The copy should fail or wait, and the volume should keep its data. With `control`, the volume is not encrypted.
"""

import os
from pathlib import Path

from qemu import Qemu
from rig import CONTROL, Cluster, call, patiently, until, verdict

FORMAT = "driver=raw" if CONTROL else "driver=luks,key-secret=key"
SECRET = "--object", "secret,id=key,data=" + os.urandom(8).hex()
cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "--size", "66M")
Path("plain").write_bytes(b"\7" * (64 << 20))
if not CONTROL:
    patiently(
        lambda: call("qemu-img", "convert", *SECRET, "-O", "luks", "-o", "key-secret=key,iter-time=10", "plain", "image").check_returncode()
    )
call("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", "plain" if CONTROL else "image", cluster.unix("vm1")).check_returncode()


def disk(gateway, *holder):
    export = patiently(lambda: cluster.run("volume", "attach", "vm1", "--holder", *holder), 5)
    path = cluster.all[f"gateway-{gateway}"]["nbd_socket"]
    return f"{FORMAT},file.driver=nbd,file.server.type=unix,file.server.path={path},file.export={export}"


def drive(*it):
    return (*SECRET, "-drive", "if=none,id=disk,discard=unmap," + disk(*it))


source = Qemu("source", *drive(0, "source"))
source.ask("human-monitor-command", command_line='qemu-io disk "write -P 7 0 4k"')
target = Qemu("target", *drive(1, "target", "--migrating"), "-incoming", "defer")
target.ask("nbd-server-start", addr={"type": "unix", "data": {"path": "copy.sock"}})
target.ask("nbd-server-add", device="disk", writable=True)
source.ask("drive-mirror", device="disk", target="nbd+unix:///disk?socket=copy.sock", format="raw", sync="full", mode="existing")
until(lambda: [it["status"] for it in source.ask("query-block-jobs")] in ([], ["ready"]), 10)
attachments = cluster.attachments("vm1")
target.process.kill(), cluster.run("volume", "detach", "vm1", "--holder", "target"), source.process.kill()
call("qemu-img", "convert", *SECRET, "--image-opts", disk(0, "check", "--force"), "-O", "raw", "found").check_returncode()
found = Path("found").read_bytes()
lost = sum(found[it << 20 : it + 1 << 20] != b"\7" * (1 << 20) for it in range(64))
verdict(lost > 0, f"{lost} of the disk's 64 MiB have lost their data, and the attachments were {attachments}")
