#!/usr/bin/python3
"""A move of a sharer is given up before it has connected, and the deletion of its reservation is lost. The instance then migrates live,
and every call succeeds.

The guest should write on its target. With `control`, the reservation is deleted."""

import uuid

from openstack import ADMIN, API, attach, connect, create, detach, holders, make_type
from rig import CONTROL, verdict

instance, volume = str(uuid.uuid4()), create(make_type("disks", multiattach=True))
attach(volume, 2)
source = attach(volume, 0, instance)
left = API.attachment_create(ADMIN, volume, instance)
if CONTROL:
    detach(volume, left)
link = connect(attach(volume, 1, instance), 1, patience=20)
detach(volume, source)
has_written = link.can_write("moved")
verdict(not has_written, f"the guest's write {'has ended' if has_written else 'still waits'}, and the holders are {holders(volume)}")
