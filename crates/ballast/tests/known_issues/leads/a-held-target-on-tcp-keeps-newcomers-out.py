#!/usr/bin/python3
"""A migration's target writes a shared volume over TCP, and its write waits. A newcomer on another gateway should still be served.
Once the target is confirmed, its write should end.

With `dead`, the target's machine falls silent before the newcomer comes. Its write should then never land on the newcomer's.
"""

import json
import socket
import sys

import nbd
from rig import Cluster, Later, block, call, peek, poke, sleep, verdict

is_dead = "dead" in sys.argv
cluster = Cluster(2)
cluster.trust_bare_names()
cluster.run("volume", "create", "data", "--size", "1M", "--shared")
with socket.socket(socket.AF_UNIX) as hook:
    hook.connect(f"{cluster.all['gateway-1']['vhost']}/control")
    hook.sendall(json.dumps({"Begin": [{"volume": "data", "uuid": "vm"}, "Arrive"]}).encode() + b"\n")
    assert "Ok" in json.loads(hook.makefile().readline())
target = nbd.NBD()
target.set_export_name("data")
target.connect_socket(cluster.from_afar(1).detach())
write = Later(lambda: target.pwrite(block("target"), 0) or "done")
assert write.wait(2) is None, "the target was not held"
if is_dead:
    call("ip", "address", "delete", "192.0.2.1/32", "dev", "lo").check_returncode()
for _ in range(3):
    if (outcome := Later(lambda: poke(cluster.unix("data"), "newcomer") or "done").wait(30)) != "done":
        verdict(True, f"the newcomer was not served: {outcome}")
cluster.run("volume", "confirm", "data", "--holder", "vm")
if is_dead:
    sleep(2)
elif write.wait(30) != "done":
    verdict(True, f"the target's write has not ended well: {write.result}")
found = peek(cluster.unix("data"))
verdict(found != ("newcomer" if is_dead else "target"), f"the block reads {found!r}")
