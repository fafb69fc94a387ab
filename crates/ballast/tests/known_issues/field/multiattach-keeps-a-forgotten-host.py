#!/usr/bin/python3
"""A compute host hangs. The operator frees its volume with `openstack volume set --state available --detached`, and gives it to an
instance on another host. Then the first host runs again. With `control` the volume's type has no multiattach."""

import signal
import time

from openstack import ADMIN, admin_action, attach, cluster, connect, create, holders, make_type, settled
from rig import CONTROL, Refused, verdict

from cinder import objects

volume = create(make_type("disks", multiattach=not CONTROL))
first = attach(volume, 0)
old = connect(first, 0)
old.write("the old host's first write")
cluster.send("gateway-0", signal.SIGSTOP)
time.sleep(8)
admin_action(volume, "os-reset_status", {"status": "available", "attach_status": "detached"})
assert not objects.VolumeAttachmentList.get_all_by_volume_id(ADMIN, volume.id), "Cinder still lists an attachment"
try:
    second = attach(settled(volume), 1)
except Exception as error:
    verdict(False, f"the next attachment was refused: {str(error).splitlines()[0]}")
new = connect(second, 1)
new.write("the new host's write")
assert new.read() == "the new host's write"
cluster.send("gateway-0", signal.SIGCONT)
time.sleep(3)
if not old.can_write("the old host's late write"):
    # Linux would connect again under the same name.
    try:
        connect(first, 0).can_write("the old host's late write")
    except (Refused, OSError):
        pass
found = new.read()
verdict(
    found != "the new host's write", f"Cinder lists only the new host, Ballast lists {len(holders(volume))}, and the block holds {found}"
)
