#!/usr/bin/python3
"""A sharer's live migration is rolled back, and the deletion of its target's attachment is lost. It then migrates to a third host, and
every call succeeds. With `cold`, that migration is a cold one. With `alone`, the volume has no other instance.

The guest should write there, or the migration should be refused. Host 1 should not write. With `control`, no deletion is lost."""

import sys
import uuid

from openstack import ADMIN, API, attach, connect, create, detach, holders, make_type, start_nova
from rig import CONTROL, verdict

start_nova()
instance, volume = str(uuid.uuid4()), create(make_type("disks", multiattach=True))
if "alone" not in sys.argv:
    attach(volume, 3)
source, left = attach(volume, 0, instance), attach(volume, 1, instance)
stranded = connect(left, 1, patience=5)
if CONTROL:
    detach(volume, left)
reserved = API.attachment_create(ADMIN, volume, instance)
if "cold" in sys.argv:
    detach(volume, source)
try:
    arrived = attach(volume, 2, reserved=reserved)
except Exception as error:
    assert "left over" in str(error), error
    verdict(("1", "writer") in holders(volume), f"the migration was refused, and the holders are {holders(volume)}")
link = connect(arrived, 2, patience=30)
if "cold" not in sys.argv:
    detach(volume, source)
has_written = link.can_write("moved")
is_taken = stranded.can_write("stale")
verdict(
    is_taken or not has_written,
    f"the guest's write {'has ended' if has_written else 'still waits'}, the failed target's was {'taken' if is_taken else 'not taken'}, "
    f"and the holders are {holders(volume)}",
)
