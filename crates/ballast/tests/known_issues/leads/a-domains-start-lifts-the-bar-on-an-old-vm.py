#!/usr/bin/python3
"""A client of the bare name that libvirt does not manage loses its gateway. Its successor is a libvirt domain, which writes on another
hypervisor, so the first gateway is barred.
Later that domain is migrated to the first hypervisor, and writes there. Then the old client, whose process the gateway knows, reconnects.

It should still be refused. With `control`, the domain stays where it is.
"""

import signal

from rig import CONTROL, Cluster, peek, say, sleep, spawn, until, verdict, words_of
from virt import NBD, hypervisors, write

cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "--size", "64M")
first, second = hypervisors(cluster, 2)
options = f"driver=nbd,server.type=unix,server.path={cluster.all['gateway-0']['nbd_socket']},export=vm1,reconnect-delay=10"
old = spawn("old", "qemu-io", "--image-opts", options, "-c", "write -P 79 0 4k", "-c", "sleep 3000", "-c", "write -P 88 0 4k")
assert until(lambda: cluster.json("volume", "info", "vm1")["open_on"], 10)
sleep(1)
old.send_signal(signal.SIGSTOP)
cluster.stop("gateway-0"), cluster.start("gateway-0")
sleep(6)
second.boot(NBD).run(write("new"))
home = 1
if not CONTROL:
    moved = second.migrate(first, NBD)
    say("virsh migrate:", moved.returncode, words_of(moved))
    if moved.returncode == 0:
        first.console().run(write("new"))
        home = 0
old.send_signal(signal.SIGCONT), old.wait(60)
found = peek(cluster.unix("vm1", home))[:8]
verdict(found != "new", f"the domain wrote 'new' under its attachment, and the block holds {found!r}")
