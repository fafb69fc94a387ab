#!/usr/bin/python3
"""Without libvirt, a migration has QEMU copy a Ballast disk, as --copy-storage-all does. Its first write, of zeroes, waits on the target.
Then the source's QEMU dies, and its holder is detached, as after any VM's end.

The volume should keep its data. With `control`, the target is detached first.
"""

from qemu import Qemu
from rig import CONTROL, Cluster, call, connect, say, sleep, verdict, words_of

cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "--size", "64M")


def drive(export, gateway):
    return ("-drive", f"if=none,id=disk,format=raw,discard=unmap,file={cluster.uri(export, gateway)}")


export = cluster.run("volume", "attach", "vm1", "--holder", "source")
call("qemu-io", "-f", "raw", "-c", "write -P 7 0 32M", "-c", "write -P 7 32M 32M", cluster.uri(export, 0)).check_returncode()
source = Qemu("source", *drive(export, 0))
target = Qemu("target", *drive(cluster.run("volume", "attach", "vm1", "--holder", "target", "--migrating"), 1))
target.ask("nbd-server-start", addr={"type": "unix", "data": {"path": "copy.sock"}})
target.ask("nbd-server-add", device="disk", writable=True)
source.ask("drive-mirror", device="disk", target="nbd+unix:///disk?socket=copy.sock", format="raw", sync="full", mode="existing")
sleep(3)
say("the copy:", [(it["status"], it["offset"]) for it in source.ask("query-block-jobs")], cluster.attachments("vm1"))
source.process.kill()
sleep(2)
for holder in ["target", "source"] if CONTROL else ["source", "target", "source"]:
    say(words_of(cluster.attempt("volume", "detach", "vm1", "--holder", holder)))
    sleep(1)
reader = connect(cluster.uri("vm1", 0))
lost = sum(bytes(reader.pread(1 << 20, it << 20)) != b"\7" * (1 << 20) for it in range(64))
verdict(lost > 0, f"{lost} of the volume's 64 MiB have lost their data")
