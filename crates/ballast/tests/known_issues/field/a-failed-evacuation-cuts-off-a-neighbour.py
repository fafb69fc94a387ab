#!/usr/bin/python3
"""Two instances on one host share a multiattach volume. An evacuation of one found no host, so it never touched Cinder, and the host
came back. Later that instance is live-migrated, or with `cold` cold-migrated.

Its neighbour should go on writing. With `control`, there was no evacuation."""

import sys
import uuid

from openstack import ADMIN, API, attach, connect, create, detach, holders, make_type, start_nova
from rig import CONTROL, verdict

instance, volume = str(uuid.uuid4()), create(make_type("disks", multiattach=True))
first = attach(volume, 0, instance)
neighbour = connect(attach(volume, 0), 0)
neighbour.write("before")
move = "migration" if "cold" in sys.argv else "live-migration"
start_nova(*[(instance, "evacuation", "error")] * (not CONTROL), (instance, move, "running"))
if "cold" in sys.argv:
    API.attachment_create(ADMIN, volume, instance)
else:
    attach(volume, 1, instance)
detach(volume, first)
has_written = neighbour.can_write("after")
verdict(not has_written, f"the neighbour's write was {'taken' if has_written else 'refused'}, and the holders are {holders(volume)}")
