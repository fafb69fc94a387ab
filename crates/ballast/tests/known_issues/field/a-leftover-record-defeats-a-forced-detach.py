#!/usr/bin/python3
"""The only instance of a multiattach volume migrates from host 0 to host 1 and back. Nova's deletion of the first attachment is lost.
Later host 0 hangs. The operator forces the detach of the instance's attachment with host 0's connector, and the instance is attached on
host 2. Then host 0 runs again. With `control` no deletion is lost."""

import signal
import time
import uuid
from contextlib import suppress

from openstack import ADMIN, admin_action, attach, cluster, confirm, connect, connector, create, detach, holders, make_type
from rig import CONTROL, Refused, verdict

instance, volume = str(uuid.uuid4()), create(make_type("disks", multiattach=True))
attachment = attach(volume, 0, instance)
disk = connect(attachment, 0)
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
# Cinder wants a service's token for the detach of an instance's volume.
ADMIN.service_roles = ["service"]
try:
    admin_action(volume, "os-force_detach", {"attachment_id": attachment.id, "connector": connector(0)})
    rebuilt = attach(volume, 2, instance)
except Exception as error:
    assert not CONTROL, error
    verdict(False, f"the forced detach or the next attachment was refused: {str(error).splitlines()[0]}")
new = connect(rebuilt, 2)
new.write("the evacuated instance's write")
# The driver goes on watching a departure for 15 s.
time.sleep(20)
cluster.send("gateway-0", signal.SIGCONT)
time.sleep(3)
if not disk.can_write("the late write"):
    # Linux would connect again under the same name.
    with suppress(Refused, OSError):
        connect(attachment, 0).can_write("the late write")
found = new.read()
verdict("late" in found, f"after the evacuation the holders are {holders(volume)}, and the block holds {found}")
