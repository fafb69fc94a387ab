#!/usr/bin/python3
"""Release 0.3 ($OLD_BALLAST) has made the cluster, and every daemon now runs this release. QEMU opens a volume over NBD on loopback, and
`upgrade finish` is run. Later the gateway is killed and restarted, and another process writes. The old QEMU should then be refused.

With `reload`, the gateway is also reloaded after `upgrade finish`. With `control`, QEMU starts after `upgrade finish`.
"""

import os
import signal
import sys

from qemu import Qemu
from rig import BALLAST, CONTROL, Cluster, patiently, peek, poke, sleep, until, verdict


def finish():
    patiently(lambda: cluster.run("upgrade", "finish", "--yes")), sleep(5)


def write(letter):
    old.ask("human-monitor-command", command_line=f'qemu-io disk "write -P {ord(letter)} 0 4k"')


cluster = Cluster(1, program=os.environ["OLD_BALLAST"])
cluster.run("volume", "create", "vm1", "--size", "64M")
cluster.stop(*cluster.all, number=signal.SIGTERM)
cluster.program = BALLAST
cluster.start(*cluster.all)
assert until(cluster.is_clean, 60, 0.5)
patiently(lambda: peek(cluster.uri("vm1")))
if CONTROL:
    finish()
host, port = cluster.all["gateway-0"]["nbd"].removeprefix("nbd://").split(":")
old = Qemu("old", "-drive", f"if=none,id=disk,driver=nbd,host={host},port={port},export=vm1,reconnect-delay=5")
if not CONTROL:
    finish()
if "reload" in sys.argv:
    cluster.send("gateway-0", signal.SIGUSR2), sleep(3)
write("A")
assert peek(cluster.uri("vm1")).startswith("AAA")
cluster.stop("gateway-0"), cluster.start("gateway-0")
patiently(lambda: poke(cluster.uri("vm1"), "successor"))
write("X")
found = peek(cluster.uri("vm1"))[:9]
verdict(found != "successor", f"the successor's block reads {found!r}")
