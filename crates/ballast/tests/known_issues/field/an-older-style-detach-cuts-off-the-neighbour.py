#!/usr/bin/python3
"""An instance has a multiattach volume. Another user on the same host attaches and detaches it by Cinder's older calls,
which record no connector. With `control` that user is on another host."""

import uuid

from openstack import ADMIN, API, attach, connect, connector, create, make_type, settled
from rig import CONTROL, Refused, verdict

from cinder import objects

volume = create(make_type("disks", multiattach=True))
staying = attach(volume, 0)
(disk := connect(staying, 0)).write("before")
tool = connector(int(CONTROL))
API.reserve_volume(ADMIN, settled(volume, "in-use"))
API.initialize_connection(ADMIN, volume, tool)
record = API.attach(ADMIN, volume, str(uuid.uuid4()), None, "/mnt", "ro")
API.begin_detaching(ADMIN, settled(volume, "in-use"))
# Cinder takes this call only from a service while the volume has two attachments.
ADMIN.service_roles = ["service"]
API.terminate_connection(ADMIN, volume, tool)
API.detach(ADMIN, volume, record["id"])
assert [it.id for it in objects.VolumeAttachmentList.get_all_by_volume_id(ADMIN, volume.id)] == [staying.id]
if not disk.can_write("after"):
    try:
        connect(staying, 0).write("after")
    except Refused:
        verdict(True, "the instance lost its disk, and cannot connect again, though Cinder lists it as attached")
verdict(False, "the instance kept its disk")
