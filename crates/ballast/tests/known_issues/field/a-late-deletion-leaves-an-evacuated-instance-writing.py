#!/usr/bin/python3
"""Two instances on host 0 share a multiattach volume, and one is evacuated. Nova's deletion of its first attachment is lost, and an
operator deletes that once the evacuation is done. Either that should be refused, or the old instance should be cut off.

With `control`, the deletion is not lost. With `failed`, it is refused since Nova cannot be asked, so the evacuation fails. The operator
then mends cinder.conf, deletes the attachment and evacuates again."""

import sys
import time
import uuid
from contextlib import suppress

from openstack import ADMIN, API, attach, connect, create, detach, holders, make_type, start_nova
from rig import CONTROL, verdict

instance, volume = str(uuid.uuid4()), create(make_type("disks", multiattach=True))
own, other = attach(volume, 0, instance), attach(volume, 0)
disk = connect(own, 0)
disk.write("at first")
reserved = API.attachment_create(ADMIN, volume, instance)
if has_failed := "failed" in sys.argv:
    with suppress(Exception):
        detach(volume, own)
start_nova((instance, "evacuation", "pre-migrating" if CONTROL else "failed" if has_failed else "done"))
is_late = not (CONTROL or has_failed)
new = is_late and attach(volume, 2, reserved=reserved)
try:
    detach(volume, own)
except Exception as error:
    verdict(False, f"the deletion was refused: {error}")
connect(new or attach(volume, 2, reserved=reserved), 2).write("the evacuated instance's write")
# The driver goes on watching a departure for 15 s.
time.sleep(0 if CONTROL else 20)
can_write = disk.can_write("the late write")
verdict(can_write, f"the old instance's write was {'confirmed' if can_write else 'refused'}, and the holders are {holders(volume)}")
