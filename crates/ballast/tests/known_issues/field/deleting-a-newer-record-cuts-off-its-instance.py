#!/usr/bin/python3
"""A running instance gets a second record on its own host, as from a request that arrives twice. That spare record is deleted.

The instance should keep its disk, since its own record stands. With `control`, the spare record is another instance's.
"""

import time
import uuid

from openstack import attach, connect, create, detach, holders, make_type
from rig import CONTROL, Refused, verdict

instance, volume = str(uuid.uuid4()), create(make_type("disks", multiattach=CONTROL))
attachment = attach(volume, 0, instance)
disk = connect(attachment, 0)
disk.write("at first")
spare = attach(volume, 0, None if CONTROL else instance)
disk.write("beside the spare record")
detach(volume, spare)
time.sleep(2)
if not disk.can_write("afterwards"):
    try:
        connect(attachment, 0).write("afterwards")
    except Refused:
        records = len(volume.volume_attachment)
        said = f"Cinder says {volume.status} with {records} record, and Ballast {holders(volume)}"
        verdict(True, f"the instance cannot write or connect; {said}")
verdict(False, "the instance wrote")
