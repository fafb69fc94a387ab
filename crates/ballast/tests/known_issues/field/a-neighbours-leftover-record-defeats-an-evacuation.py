#!/usr/bin/python3
"""Two instances on host 0 share a multiattach volume. One migrates to host 1, and Nova's deletion of its first attachment is lost.
Later host 0 hangs, its only instance is evacuated to host 2, and host 0 runs again. With `control` no deletion is lost.
With `stays` the neighbour does not migrate. With `nova`, that can be asked, and nothing may be refused."""

import signal
import sys
import time
import uuid
from contextlib import suppress

from openstack import ADMIN, API, attach, cluster, confirm, connect, create, detach, holders, make_type, start_nova
from rig import CONTROL, Refused, verdict

instance, neighbour, volume = str(uuid.uuid4()), str(uuid.uuid4()), create(make_type("disks", multiattach=True))
attachment, left = attach(volume, 0, instance), attach(volume, 0, neighbour)
disk = connect(attachment, 0)
disk.write("at first")
if "stays" not in sys.argv:
    moved = connect(attach(volume, 1, neighbour), 1)
    confirm(volume, 1)
    moved.write("the neighbour's", 1)
if CONTROL:
    detach(volume, left)

cluster.send("gateway-0", signal.SIGSTOP)
if "nova" in sys.argv:
    start_nova((instance, "evacuation", "pre-migrating"))
reserved = API.attachment_create(ADMIN, volume, instance)
try:
    detach(volume, attachment)
except Exception as error:
    assert not CONTROL and "nova" not in sys.argv and left.id in str(error), error
    start_nova((instance, "evacuation", "failed"), (neighbour, "live-migration", "completed"))
    detach(volume, left), detach(volume, attachment)
new = connect(attach(volume, 2, reserved=reserved), 2)
new.write("the evacuated instance's write")
# The driver goes on watching a departure for 15 s.
time.sleep(0 if "nova" in sys.argv else 20)
cluster.send("gateway-0", signal.SIGCONT)
time.sleep(3)
if not disk.can_write("the late write"):
    # Linux would connect again under the same name.
    with suppress(Refused, OSError):
        connect(attachment, 0).can_write("the late write")
found = new.read()
verdict("late" in found, f"after the evacuation the holders are {holders(volume)}, and the block holds {found}")
