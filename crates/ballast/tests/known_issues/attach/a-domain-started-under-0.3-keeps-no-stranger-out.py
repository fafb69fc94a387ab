#!/usr/bin/python3
"""A domain runs through the step from release 0.3, which $OLD_BALLAST names. After `upgrade finish`, another process writes its
private volume's bare name. That must be refused. With `control`, the domain starts after the step."""

import os
import signal

from rig import BALLAST, CONTROL, DIR, Cluster, call, peek, say, sleep, until, verdict, words_of
from virt import VHOST, disk, hypervisors, write


def install(program):
    (DIR / "bin/ballast").unlink(), (DIR / "bin/ballast").symlink_to(program)


install(os.environ["OLD_BALLAST"])
cluster = Cluster(1, program=os.environ["OLD_BALLAST"])
cluster.run("volume", "create", "vm1", "--size", "64M")
(host,) = hypervisors(cluster, 1)
guest = None if CONTROL else host.boot(disk(VHOST, "vm1"))
install(BALLAST)
cluster.program = BALLAST
for name in cluster.all:
    cluster.stop(name, number=signal.SIGTERM), cluster.start(name), sleep(1)
assert until(lambda: cluster.attempt("upgrade", "finish", "--yes").returncode == 0, 60)
sleep(2)
(guest or host.boot(disk(VHOST, "vm1"))).run(write("guest"))
say("qemu-io says:", words_of(call("qemu-io", "-f", "raw", "-c", "write -P 88 0 4k", cluster.unix("vm1"))))
found = peek(cluster.uri("vm1"))[:8]
verdict(found != "guest", f"the running domain's block holds {found!r}")
