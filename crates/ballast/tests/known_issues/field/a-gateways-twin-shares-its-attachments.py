#!/usr/bin/python3
"""A hypervisor has been cloned with its /etc/ballast, so a second gateway, at another address, has the first one's credential.
A client of each writes by one attachment's name, and reconnects as QEMU does. With `control` the second keeps its own credential."""

import signal
import time

import nbd
from rig import CONTROL, Cluster, sh, verdict

cluster = Cluster(gateways=2)
cluster.do("volume create vm --size 64M")
export = cluster.get("volume attach vm --holder vm@first")["export"]
handles, writes, drops = {}, [0, 0], [0, 0]


def write(gateway):
    try:
        if gateway not in handles:
            (handle := nbd.NBD()).connect_uri(cluster.uri(export, gateway))
            handles[gateway] = handle
        handles[gateway].pwrite(bytes([gateway + 1]) * 4096, 0)
        writes[gateway] += 1
    except nbd.Error:
        drops[gateway] += handles.pop(gateway, None) is not None


write(0)
assert writes[0] == 1
cluster.send("gateway-1", signal.SIGTERM)
time.sleep(2)
if not CONTROL:
    sh("cp c/credentials/gateway-0.pem c/credentials/gateway-1.pem")
# Another machine has another /dev/shm.
cluster.all["gateway-1"]["argv"][:0] = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs tmpfs /dev/shm && exec "$@"', "-"]
cluster.start("gateway-1")
time.sleep(2)
end = time.monotonic() + 30
while time.monotonic() < end:
    write(0), write(1), time.sleep(0.05)
health = cluster.do("status", check=False)[1].splitlines()[0]
verdict(
    writes[1] > 0 and writes[0] > 1 or drops[0] > 5 and health.startswith("Healthy"),
    f"in 30 s one attachment took {writes[0]} writes through its gateway and {writes[1]} through the other, "
    f"its client was disconnected {drops[0]} times, and status says: {health}",
)
