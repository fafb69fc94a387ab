#!/usr/bin/python3
"""Two instances on host 0 share a multiattach volume, and the host is being emptied. One migrates live to host 1. Meanwhile the other
migrates cold to host 2, for which Nova reserves a new attachment, deletes the old one and connects the new one. Nothing fails.

Both should arrive with no operator, and host 0 should be cut off. With `control`, the live migration ends first.
"""

import uuid

from openstack import ADMIN, API, attach, connect, create, detach, holders, make_type, start_nova
from rig import CONTROL, verdict

instance, neighbour, volume = str(uuid.uuid4()), str(uuid.uuid4()), create(make_type("disks", multiattach=True))
own, other = attach(volume, 0, instance), attach(volume, 0, neighbour)
disk = connect(own, 0)
disk.write("at first")
moved = connect(attach(volume, 1, neighbour), 1)
if CONTROL:
    detach(volume, other)
start_nova((instance, "evacuation", "done", 1), (instance, "migration", "migrating"), (neighbour, "live-migration", "running"))
reserved = API.attachment_create(ADMIN, volume, instance)
try:
    detach(volume, own)
except Exception as error:
    verdict(True, f"the cold migration's detach was refused: {str(error).splitlines()[0]}")
connect(attach(volume, 2, reserved=reserved), 2).write("after the cold migration")
if not CONTROL:
    detach(volume, other)
moved.write("after the live migration", 1)
verdict(disk.can_write("late"), f"both have migrated, and the holders are {holders(volume)}")
