#!/usr/bin/python3
"""Nova still lists an old evacuation of an instance as `accepted`, and a later one as `done`. The instance now shares a multiattach
volume with a neighbour on host 0, and is migrated cold. The neighbour should keep its disk.

With `control`, the old evacuation is listed as `error`."""

import uuid

from openstack import ADMIN, API, attach, connect, create, detach, holders, make_type, start_nova
from rig import CONTROL, verdict

instance, volume = str(uuid.uuid4()), create(make_type("disks", multiattach=True))
own, other = attach(volume, 0, instance), attach(volume, 0)
disk = connect(other, 0)
disk.write("at first")
newest_first = ("migration", "migrating"), ("evacuation", "done", 1), ("evacuation", "error" if CONTROL else "accepted", 2)
start_nova(*[(instance, *it) for it in newest_first])
API.attachment_create(ADMIN, volume, instance)
detach(volume, own)
can_write = disk.can_write("the neighbour's write")
verdict(not can_write, f"the neighbour's write was {'confirmed' if can_write else 'refused'}, and the holders are {holders(volume)}")
