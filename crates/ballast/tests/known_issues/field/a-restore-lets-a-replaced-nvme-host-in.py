#!/usr/bin/python3
"""mends7-4. An NVMe host falls silent. Its successor connects to the same gateway before the old links are found dead, and writes
after that, so the old host is refused. Then the monitors are restored from an earlier backup, and the old host reconnects first.
The control takes the backup just before the restore."""

import shutil
import signal
import time
from pathlib import Path

from rig import CONTROL, Cluster, NvmeHost, Refused, allow, until, verdict

allow(110)
c = Cluster()
OLD, NEW = "nqn.2027-01.example:old", "nqn.2027-01.example:new"


def connect(host):
    try:
        return NvmeHost(c, 0, host, "nqn.2027-01.local.ballast:db", patience=5)
    except (Refused, TimeoutError):
        return None


def is_ready():
    return c.do("health", check=False)[0] == 0 and c.get("status")["gateways"][0]["up"]


def has_ended(daemon):
    return len(list(Path(f"/proc/{daemon['pid']}").glob("task/*"))) <= 1


c.do("volume create db --size 4M")
for host in OLD, NEW:
    c.do(f"nvme allow db {host}")
c.do("monitor backup backup")
(old := connect(OLD)).write("old")
successor = connect(NEW)
for link in old.queues:
    link.close()
time.sleep(2)
successor.write("new")
if (old := connect(OLD)) and old.can_write("old"):
    verdict(True, "the replaced host was let in even before the restore")
if CONTROL:
    c.do("monitor backup backup")

for name in c.all:
    c.send(name, signal.SIGTERM)
assert until(lambda: all(map(has_ended, c.all.values())), 40)
time.sleep(1)
for name, daemon in c.all.items():
    if daemon["role"] == "monitor":
        shutil.rmtree(daemon["state"])
    if daemon["role"] == "node":
        c.do(f"node inventory c/config/{name}.toml > {name}.json")
c.do("monitor restore c/config/monitor-0.toml backup node-*.json")
for name in c.all:
    c.start(name)
assert until(is_ready)
got_in = (old := connect(OLD)) and old.can_write("old")
c.do("snapshot create db@now")
word = NvmeHost(c, 0, NEW, "nqn.2027-01.local.ballast:db@now").read()
goes_on = (successor := connect(NEW)) and successor.can_write("new")
verdict(
    word != "new",
    f"the replaced host was {'let in' if got_in else 'refused'}, the block reads {word!r}, "
    f"and the successor is {'served' if goes_on else 'refused'}",
)
