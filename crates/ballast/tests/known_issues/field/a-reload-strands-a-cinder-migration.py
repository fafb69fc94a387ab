#!/usr/bin/python3
"""The source's gateway is reloaded during a live migration under Cinder. The guest's first request on the target is a trim.
The source disconnects in good order, and Nova deletes its attachment, once.

The trim should end. With `leader`, the leading monitor dies before that deletion instead. With `control`, there is neither."""

import signal
import struct
import sys
import threading
import uuid

from openstack import attach, cluster, connect, create, detach, holders, make_type
from rig import CONTROL, until, verdict

instance, volume = str(uuid.uuid4()), create(make_type("disks"))
first = attach(volume, 0, instance)
source = connect(first, 0)
target = connect(attach(volume, 1, instance), 1, patience=100)
if not CONTROL and "leader" not in sys.argv:
    uses = cluster.get(f"volume info {volume.name}")["uses"]
    cluster.send("gateway-0", signal.SIGUSR2)
    assert until(lambda: cluster.get(f"volume info {volume.name}")["uses"] > uses)
source.write("last")
trim = threading.Thread(target=target.ask, args=(target.queues[1], 9, 1, struct.pack("<II", 0, 4), struct.pack("<IIQ", 0, 8, 800)))
trim.start()
assert until(lambda: "waits at a migration's target" in cluster.do("status --json"))
source.disconnect()
assert until(lambda: "gateway-0" not in cluster.get(f"volume info {volume.name}")["open_on"])
if not CONTROL and "leader" in sys.argv:
    cluster.send(next(it["name"] for it in cluster.get("status")["monitors"] if it["state"] == "leader"), signal.SIGKILL)
    assert until(lambda: "waits at a migration's target" in cluster.do("status --json"))
try:
    detach(volume, first)
except Exception as error:
    assert "has not closed" in str(error) and trim.is_alive(), error
    verdict(True, f"Cinder could not detach the source, the trim waits, and the holders are {holders(volume)}")
verdict(not until(lambda: not trim.is_alive()), f"the source was detached, and the holders are {holders(volume)}")
