#!/usr/bin/python3
"""One `credential issue` that takes over 200 ms, here because the monitors' disks stall for half a second, is carried
out by each monitor that it reaches. The other certificates belong to nobody. `credential reinstate` revives one of
those, reports success, and leaves the gateway shut out. The control leaves the stall out."""

import os
import time

from admin import Cluster, together
from rig import CONTROL, verdict

c = Cluster()
disks = [c.give_fault_disk(name) for name in c.names("monitor")]


def tell_disks(line):
    return [disk(line) for disk in disks]


def on_record():
    return [it for it in c.json("credential", "list") if it["name"] == "gateway-0"]


def is_up(it):
    return any(gateway["up"] for gateway in it["gateways"])


extra = 0
for attempt in range(1, 3 if CONTROL else 9):
    before = len(on_record())
    if not CONTROL:
        tell_disks("stall")
    together(lambda: c.run("credential", "issue", "gateway", "gateway-0", "-o", "new.pem"), lambda: (time.sleep(0.5), tell_disks("heal")))
    os.rename("new.pem", f"{c.dir}/credentials/gateway-0.pem")
    time.sleep(4)
    made = len(on_record()) - before
    extra += made - 1
    c.run("credential", "revoke", "gateway-0")
    c.terminate("gateway-0")
    assert c.until(lambda it: not is_up(it)), "the gateway stayed up"
    said = c.run("credential", "reinstate", "gateway-0").strip()
    c.start("gateway-0")
    is_back = c.until(is_up, 20)
    print(attempt, "certificates made:", made, "back:", bool(is_back))
    if not is_back:
        print(c.log("gateway-0")[-400:])
        verdict(True, f'one `credential issue` made {made} certificates; `reinstate` then said "{said}", and the gateway is still shut out')
verdict(extra, f"{attempt} commands made {attempt + extra} certificates, and the gateway came back each time")
