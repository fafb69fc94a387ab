#!/usr/bin/python3
"""QEMU opens a volume over NBD on loopback, and then gives up root, as `-runas` has it do. Its gateway is killed and restarted, and
another process writes the volume. The old QEMU then writes, and should be refused.

With `control`, QEMU stays root.
"""

from qemu import Qemu
from rig import CONTROL, Cluster, patiently, peek, poke, verdict

cluster = Cluster(1)
cluster.run("volume", "create", "vm1", "--size", "64M")
host, port = cluster.all["gateway-0"]["nbd"].removeprefix("nbd://").split(":")
drive = f"if=none,id=disk,driver=nbd,host={host},port={port},export=vm1,reconnect-delay=5"
old = Qemu("old", "-drive", drive, *["-runas", "nobody"] * (not CONTROL))


def write(letter):
    old.ask("human-monitor-command", command_line=f'qemu-io disk "write -P {ord(letter)} 0 4k"')


write("A")
assert peek(cluster.uri("vm1")).startswith("AAA")
cluster.stop("gateway-0"), cluster.start("gateway-0")
patiently(lambda: poke(cluster.uri("vm1"), "successor"))
write("X")
found = peek(cluster.uri("vm1"))[:9]
verdict(found != "successor", f"the successor's block reads {found!r}")
