#!/usr/bin/python3
"""The only instance of a multiattach volume migrates from host 0 to host 1 and back. Nova's deletion of the first attachment is lost,
which Nova only logs. Later host 0 hangs, the instance is evacuated to host 2, and host 0 runs again. With `control` no deletion is lost."""

import signal
import time
import uuid

from openstack import ADMIN, API, attach, cluster, confirm, connect, create, detach, holders, make_type
from rig import CONTROL, Refused, verdict

instance, volume = str(uuid.uuid4()), create(make_type("disks", multiattach=True))
attachment = attach(volume, 0, instance)
disk = connect(attachment, 0)
disk.write("at first")
# Only while the volume has another instance is the second migration let in beside the leftover record.
visitor = attach(volume, 2)
for host in (1, 0):
    arriving = attach(volume, host, instance)
    next_disk = connect(arriving, host)
    confirm(volume, host)
    next_disk.write(f"after moving to host {host}")
    disk.disconnect()
    if CONTROL or host == 0:
        detach(volume, attachment)
    attachment, disk = arriving, next_disk
detach(volume, visitor)

cluster.send("gateway-0", signal.SIGSTOP)
reserved = API.attachment_create(ADMIN, volume, instance)
try:
    detach(volume, attachment)
    rebuilt = attach(volume, 2, reserved=reserved)
except Exception as error:
    assert not CONTROL, error
    verdict(False, f"the evacuation was refused: {str(error).splitlines()[0]}")
new = connect(rebuilt, 2)
new.write("the evacuated instance's write")
# The driver goes on watching a departure for 15 s.
time.sleep(20)
cluster.send("gateway-0", signal.SIGCONT)
time.sleep(3)
if not disk.can_write("the old host's late write"):
    # Linux would connect again under the same name.
    try:
        connect(attachment, 0).can_write("the old host's late write")
    except (Refused, OSError):
        pass
found = new.read()
verdict("late" in found, f"after the evacuation Ballast lists {len(holders(volume))} of the hosts, and the block holds {found}")
