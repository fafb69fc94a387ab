#!/usr/bin/python3
"""While a domain starts, a tool reads one block of its private volume over TCP and leaves. Later another process writes the bare name
over TCP. That must be refused. With `control`, the tool reads once the domain has started."""

from rig import CONTROL, Cluster, Later, call, peek, say, until, verdict, words_of
from virt import NBD, disk, hypervisors, write

cluster = Cluster(1)
cluster.run("volume", "create", "vm1", "--size", "64M")
(host,) = hypervisors(cluster, 1)
peek(cluster.uri("vm1"))
booting = Later(lambda: host.boot(disk(NBD, "vm1")))
assert until(lambda: cluster.attachments("vm1"), 60, 0.01)
if CONTROL:
    booting.wait()
peek(cluster.uri("vm1"))
booting.wait().run(write("guest"))
say("qemu-io says:", words_of(call("qemu-io", "-f", "raw", "-c", "write -P 88 0 4k", cluster.uri("vm1"))))
found = peek(cluster.uri("vm1"))[:8]
verdict(found != "guest", f"the running domain's block holds {found!r}")
