#!/usr/bin/python3
"""A domain migrates to a hypervisor, has its NBD disk unplugged there, and ends. Later the volume belongs to a plain QEMU with
an operator's attachment, and a migration of that to the same hypervisor tries to copy the disk.

The copy should wait or fail. With `control`, the disk is not unplugged.
"""

import newer  # noqa: F401
from qemu import Qemu
from rig import CONTROL, Cluster, patiently, peek, say, sleep, until, verdict
from virt import NBD, hypervisors, write


def start(number, *mode):
    export = cluster.run("volume", "attach", "vm1", "--holder", f"vm1@host{number}", *mode)
    server = f"server.type=unix,server.path={cluster.all[f'gateway-{number}']['nbd_socket']}"
    return Qemu(f"qemu{number}", "-blockdev", f"nbd,node-name=disk,{server},export={export},discard=unmap")


cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "--size", "16M")
first, second = hypervisors(cluster, 2)
first.boot(NBD)
assert first.migrate(second, NBD).returncode == 0
second.console().run(write("kept"))
if not CONTROL:
    second.run("detach-disk vm1 vda")
    assert until(lambda: "vda" not in second.run("domblklist vm1"), 20)
second.run("destroy vm1")

source, target = start(0), start(1, "--migrating")
target.ask("nbd-server-start", addr={"type": "unix", "data": {"path": "copy"}})
target.ask("nbd-server-add", device="disk", writable=True)
source.ask("blockdev-add", driver="nbd", node_name="copy", server={"type": "unix", "path": "copy"}, export="disk", discard="unmap")
source.ask("blockdev-mirror", job_id="copying", device="disk", target="copy", sync="full")
sleep(4)
say("the holders:", cluster.attachments("vm1"))
for it in target, source:
    it.process.kill()
    it.process.wait()
export = cluster.run("volume", "attach", "vm1", "--holder", "checker", "--force")
found = patiently(lambda: peek(cluster.uri(export)))
verdict(found != "kept", f"the block that held 'kept' holds {found!r}")
