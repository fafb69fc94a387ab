#!/usr/bin/python3
"""All three disks forget an acknowledged write, and the gateway's host reboots. Markers are left that remember better.

By default one node's host stays up. With `monitors`, all three do, and the monitors' hosts reboot. With `twice`, only the
gateway's host reboots, and the nodes are killed once more as they start. In the control they are not."""

import glob
import os
import sys
import time

from damage import BLOCK, try_read
from rig import CONTROL, Cluster, allow, until, verdict, within

allow(110)
how = "control" if CONTROL else sys.argv[-1] if sys.argv[-1] in ("monitors", "twice") else "one"
c = Cluster(size="256M")
nodes, monitors = c.names("node"), c.names("monitor")
old, new = os.urandom(BLOCK), os.urandom(BLOCK)
c.run("volume", "create", "db", "--size", "4M")
guest = c.open("db")
guest.pwrite(old, 0)
time.sleep(2)
for name in nodes:
    c.save_disk(name, f"{name}.image")
for _ in range(4):
    guest.pwrite(new, 0)
stopped = [*nodes, "gateway-0", *(monitors if how == "monitors" else [])]
c.kill(*stopped)
rebooted = ["gateway-0", *{"one": nodes[1:], "monitors": monitors}.get(how, [])]
for path in glob.glob("/dev/shm/*/*"):
    if any(f"-{name}-" in f"{path}-" for name in rebooted):
        os.remove(path)
for name in nodes:
    c.put_disk(name, f"{name}.image")
if how == "twice":
    for name in nodes:
        with open(glob.glob(f"/dev/shm/*/*-{name}")[0], "rb") as marker:
            lineage, deadline = os.pread(marker.fileno(), 8, 0), time.monotonic() + 15
            c.start(name)
            while os.pread(marker.fileno(), 8, 0) == lineage and time.monotonic() < deadline:
                pass
        c.kill(name)
c.start(*stopped)
assert c.until(lambda it: all(gateway["up"] for gateway in it["gateways"]))
guest = until(lambda: not isinstance(handle := within(10, lambda: c.open("db")), Exception) and handle)
got = try_read(guest, 0, seconds=25)
convicted = [name for name in nodes if "must be caught up before they are used" in c.log(name)]
seen = "gave the overwritten bytes" if got == old else "gave the acknowledged bytes" if got == new else got
verdict(got not in (new, "waits"), f"{len(convicted)} of 3 disks were called old, and the read {seen}")
