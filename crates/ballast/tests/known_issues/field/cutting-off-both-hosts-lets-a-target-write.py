#!/usr/bin/python3
"""A live migration fails with both sides running. The source writes, and a write of the target's waits. The volume's state is reset,
and it is attached on a third host, so the driver cuts off both. Both directions are tried, since the order matters.

The source's write should be read. With `control`, the target does not write."""

import threading
import uuid

from openstack import admin_action, attach, cluster, connect, create, make_type
from rig import CONTROL, until, verdict

kind, found = make_type("disks"), []
for here, there in [(0, 1), (1, 0)] * 3:
    instance, volume = str(uuid.uuid4()), create(kind)
    source, target = (connect(attach(volume, it, instance), it) for it in (here, there))
    source.write("source")
    if not CONTROL:
        threading.Thread(target=target.can_write, args=["target"]).start()
        assert until(lambda: f"{volume.name} waits at a migration's target" in cluster.do("status --json"))
    admin_action(volume, "os-reset_status", {"status": "available", "attach_status": "detached"})
    found.append(connect(attach(volume, 2, instance), 2).read())
verdict("target" in found, f"the successors read {found}")
