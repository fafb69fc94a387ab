#!/usr/bin/python3
"""One of two instances on a host migrates live with their multiattach volume. The driver cannot ask Nova, so it refuses to delete the
source's attachment. Nova asks for that only once the guest runs on its target.

The guest should write there. With `control`, Nova can be asked."""

import uuid

from openstack import attach, connect, create, detach, holders, make_type, start_nova
from rig import CONTROL, verdict

instance, volume = str(uuid.uuid4()), create(make_type("disks", multiattach=True))
if CONTROL:
    start_nova((instance, "live-migration", "running"))
attach(volume, 0)
source = attach(volume, 0, instance)
link = connect(attach(volume, 1, instance), 1, patience=30)
try:
    detach(volume, source)
except Exception as error:
    assert "[nova]" in str(error), error
has_written = link.can_write("moved")
verdict(not has_written, f"the guest's write {'has ended' if has_written else 'still waits'}, and the holders are {holders(volume)}")
