#!/usr/bin/python3
"""The only instance of a multiattach volume is live-migrating when a second instance on the source's host attaches the volume.
With `abort`, that is on the target's host and the migration fails. With `third`, it is on a third host.

Afterwards host 1 should be able to write. With `control`, the second instance attaches after the migration."""

import sys
import uuid

from openstack import attach, connect, create, detach, holders, make_type, start_nova, trust_migrations
from rig import CONTROL, verdict

start_nova()
if "abort" in sys.argv:
    trust_migrations()
host = 1 if "abort" in sys.argv else 2 if "third" in sys.argv else 0
instance, volume = str(uuid.uuid4()), create(make_type("disks", multiattach=True))
source = attach(volume, 0, instance)
(old := connect(source, 0)).write("before")
target = attach(volume, 1, instance)
new = connect(target, 1)
CONTROL or attach(volume, host)
detach(volume, target if "abort" in sys.argv else source)
CONTROL and attach(volume, host)
has_written = new.can_write("after")
verdict(not has_written, f"host 1's write was {'taken' if has_written else 'not taken'}, and the holders are {holders(volume)}")
