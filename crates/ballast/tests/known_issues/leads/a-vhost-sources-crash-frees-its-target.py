#!/usr/bin/python3
"""A migration between two attachments has failed with both sides running, and a stale write waits at the target.
The source's QEMU, which has the volume on vhost-user-blk, is killed with SIGKILL.

attachments.md says that the write waits if the source has died. With `control`, the source uses NBD.
"""

from qemu import Qemu
from rig import CONTROL, Cluster, Later, block, connect, peek, poke, sleep, verdict

cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "--size", "64M")
own = cluster.run("volume", "attach", "vm1", "--holder", "source")
poke(cluster.unix(own), "newer")
if CONTROL:
    source = Qemu("source", "-drive", f"if=none,id=disk,format=raw,file={cluster.unix(own)}")
else:
    path = cluster.run("vhost", "add", own)
    memory = "-m", "64M", "-object", "memory-backend-memfd,id=ram,size=64M,share=on", "-machine", "memory-backend=ram"
    source = Qemu("source", *memory, "-chardev", f"socket,id=disk,path={path}", "-device", "vhost-user-blk-pci,chardev=disk")
other = cluster.unix(cluster.run("volume", "attach", "vm1", "--holder", "target", "--migrating"), 1)
target = connect(other)
stale = Later(lambda: target.pwrite(block("stale"), 0) or "taken")
if early := stale.wait(3):
    verdict(early == "taken", f"the target's write was {early} while its source ran")
source.process.kill()
outcome = stale.wait(6) or "held"
sleep(0.5)
attached = cluster.attachments("vm1")
found = peek(other if outcome == "taken" else cluster.unix(own))
verdict(found != "newer", f"the target's write was {outcome}, the source's block holds {found!r}, attached: {attached}")
