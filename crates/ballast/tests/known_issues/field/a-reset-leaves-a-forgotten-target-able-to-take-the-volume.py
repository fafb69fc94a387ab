#!/usr/bin/python3
"""An instance with an ordinary volume migrates from host 0 to host 1, which hangs as the guest arrives. The operator resets the volume's
state, and starts the instance again on host 0, where it writes. Then host 1 wakes.

Host 1 should have been cut off. With `control`, the instance is started again on host 2.
"""

import signal
import time
import uuid

from openstack import admin_action, attach, cluster, connect, create, holders, make_type
from rig import CONTROL, sh, verdict

instance, volume = str(uuid.uuid4()), create(make_type("disks"))
source = connect(attach(volume, 0, instance), 0)
source.write("at first")
target = connect(attach(volume, 1, instance), 1, patience=15)
source.disconnect()
cluster.send("gateway-1", signal.SIGSTOP)
admin_action(volume, "os-reset_status", {"status": "available", "attach_status": "detached"})
host = 2 if CONTROL else 0
successor = connect(attach(volume, host, instance), host)
successor.write("the successor's")
assert successor.read() == "the successor's"
print("Ballast's holders:", holders(volume))
time.sleep(8)
cluster.send("gateway-1", signal.SIGCONT)
if not target.can_write("stale"):
    verdict(successor.read() != "the successor's", "the forgotten host was refused")
found = sh(
    f"/usr/bin/python3 -m nbd -u {cluster.uri(cluster.get(f'volume info {volume.name}')['attachments'][0]['export'], 1)} "
    "-c 'print(h.pread(4096, 0).rstrip(bytes(1)).decode())'"
)
can = "can" if successor.can_write("x") else "cannot"
verdict(True, f"the forgotten host wrote, the block holds {found!r}, and the successor {can} write")
