#!/usr/bin/python3
"""An instance migrates from host 0 to host 1, and Nova's deletion of the first attachment is lost, which Nova only logs. The instance
does not write this disk until it is on its way back to host 0. With `control` no deletion is lost."""

import time
import uuid

from openstack import attach, connect, create, detach, holders, make_type
from rig import CONTROL, Refused, verdict

instance, volume = str(uuid.uuid4()), create(make_type("disks"))
first = attach(volume, 0, instance)
(disk := connect(first, 0)).write("at first")
second = attach(volume, 1, instance)
away = connect(second, 1)
disk.disconnect()
if CONTROL:
    detach(volume, first)
assert away.read() == "at first"
time.sleep(3)

try:
    third = attach(volume, 0, instance)
except Exception as error:
    assert not CONTROL, error
    verdict(False, f"the migration was refused: {str(error).splitlines()[0]}")
back = connect(third, 0)
away.write("on the way back")
away.disconnect()
detach(volume, second)
if not back.can_write("back again"):
    try:
        connect(third, 0).write("back again")
    except Refused:
        verdict(
            1,
            f"the migrated instance cannot write or connect again, though Cinder lists it as attached; the volume has "
            f"{len(holders(volume))} holders",
        )
verdict(False, "the migrated instance wrote")
