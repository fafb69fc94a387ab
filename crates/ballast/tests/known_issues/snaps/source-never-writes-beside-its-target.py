#!/usr/bin/python3 -B
"""A migration's source never writes again, if it reconnects after a target on the same gateway has connected.

No fault is needed. With `control` the source reconnects first, and the target second."""

import os
import time

import nbd
from rig import CONTROL, Cluster, finish, isolate, wait_for

cluster = Cluster(f"{isolate()}/c")
cluster.do("volume", "create", "vm", "--size", "16M")
source_name = cluster.get("volume", "attach", "vm", "--holder", "source")["export"]
cluster.write(source_name, 0, b"first")
assert wait_for(lambda: not cluster.get("volume", "info", "vm")["open_on"]), "the source did not let go"
target_name = cluster.get("volume", "attach", "vm", "--holder", "target", "--migrating")["export"]
names = [source_name, target_name] if CONTROL else [target_name, source_name]
handles = {name: cluster.open(name) for name in names}
source = handles[source_name]
assert source.pread(5, 0) == b"first"


def processor_time():
    stats = (open(f"/proc/{cluster.all[it]['pid']}/stat").read().rsplit(") ", 1)[1].split() for it in cluster.monitors)
    return sum(int(it[11]) + int(it[12]) for it in stats) / os.sysconf("SC_CLK_TCK")


def has_ended(seconds):
    try:
        return wait_for(lambda: source.poll(200) is None or not source.aio_in_flight(), seconds, 0)
    except nbd.Error:
        return True


began, used = time.monotonic(), processor_time()
source.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"second")), 0)
if has_ended(35):
    finish(0, f"the source's write was answered in {time.monotonic() - began:.2f} s")
used, health = processor_time() - used, cluster.run("status").stdout.partition("\n")[0]
detached = cluster.run("volume", "detach", "vm", "--holder", "target")
after = "answered" if has_ended(15) else "still not answered 15 s"
finish(
    1,
    f"the source's write had no answer in 35 s, while the monitors used {used:.0f} s of processor time and `status` said {health!r}; "
    f"it was {after} after the target was detached (exit {detached.returncode})",
)
