#!/usr/bin/python3
"""Two instances on one host have a multiattach volume. So has a shelved one, which makes the driver take 5 s over each detach.
The deletion of one's attachment is sent again meanwhile, as Nova sends it after a timeout. With `control` it is sent once."""

import threading
import time
import uuid

from openstack import ADMIN, API, attach, connect, create, make_type, settled
from rig import CONTROL, Refused, verdict

from cinder import objects

volume = create(make_type("disks", multiattach=True))
staying, leaving = attach(volume, 0), attach(volume, 0)
API.attachment_create(ADMIN, settled(volume, "in-use"), str(uuid.uuid4()))
(disk := connect(staying, 0)).write("before")


def delete():
    try:
        API.attachment_delete(ADMIN, objects.VolumeAttachment.get_by_id(ADMIN, leaving.id))
    except Exception as error:
        print(f"a deletion ended with {type(error).__name__}")


(first := threading.Thread(target=delete)).start()
time.sleep(2)
if not CONTROL:
    delete()
first.join()
assert [it.id for it in objects.VolumeAttachmentList.get_all_by_volume_id(ADMIN, volume.id) if it.connector] == [staying.id]
if not disk.can_write("after"):
    try:
        connect(staying, 0).write("after")
    except Refused:
        verdict(True, "the instance that stays lost its disk, and cannot connect again, though Cinder lists it as attached")
verdict(False, "the instance that stays kept its disk")
