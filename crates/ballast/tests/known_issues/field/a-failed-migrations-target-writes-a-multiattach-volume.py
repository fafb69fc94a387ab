#!/usr/bin/python3
"""The only instance of a multiattach volume is in a live migration, which fails with both sides running. The target writes.

That write should wait, since the source is still attached. With `control`, the volume has no multiattach.
With `several`, it has another instance. That comes during the migration with `later`, and is on the target's host with `beside`."""

import sys
import uuid

from openstack import attach, connect, create, holders, make_type
from rig import CONTROL, verdict

instance, volume = str(uuid.uuid4()), create(make_type("disks", multiattach=not CONTROL))
if "several" in sys.argv and "later" not in sys.argv:
    attach(volume, 1 if "beside" in sys.argv else 2)
source, target = (connect(attach(volume, it, instance), it, patience=10) for it in (0, 1))
if "later" in sys.argv:
    attach(volume, 2)
source.write("source")
target.can_write("target")
verdict(source.read() != "source", f"the source reads {source.read()!r}, and the holders are {holders(volume)}")
