#!/usr/bin/python3
"""Two hosts of one rack each run a monitor. `maintenance begin` calls both safe to stop, and stopping them ends the
quorum. The control stops the first host before it asks for the second, which is then refused."""

import re
import time

from rig import CONTROL, Cluster, verdict

c = Cluster(1, 1, 6, "--racks", 3, size="512M")
rack = [name for name in c.names("node") if c.all[name]["rack"] == c.all["node-0"]["rack"]]
hosts = dict(zip(rack, ["monitor-0", "monitor-1"], strict=False))
for node, monitor in hosts.items():  # Each of these nodes moves to a monitor's machine.
    c.terminate(node)
    address, text = c.all[monitor]["host"], open(c.config(node)).read()
    text = re.sub(r"(?m)^listen = .*", f'listen = "{address}:7500"', text)
    open(c.config(node), "w").write(re.sub(r"(?m)^metrics = .*", f'metrics = "{address}:7502"', text))
    c.start(node)
    assert c.until(lambda it: any(n["address"] == f"{address}:7500" and n["state"] == "up" for n in it["nodes"]))
    assert c.until_clean(), "the node did not come back"
host_of = {it["name"]: it["host"] for it in c.status()["nodes"]}

safe = []
for node, monitor in hosts.items():
    begun = c.attempt("maintenance", "begin", host_of[node])
    print((begun.stdout + begun.stderr).strip())
    safe += [node, monitor] * (begun.returncode == 0)
    if CONTROL:
        c.terminate(*safe)
        time.sleep(5)
assert safe, "not even the first host may be worked on"
c.terminate(*safe)
has_quorum = c.until(lambda it: True, 30)
verdict(not has_quorum, f"{len(safe) // 2} hosts were called safe to stop, and the monitors then had {'a' if has_quorum else 'no'} quorum")
