#!/usr/bin/python3
"""An attached volume is extended while its host's gateway is paused, so the request fails, as openstack.md says. The operator resets
the volume's state. Then the volume is cloned, restored from a new snapshot, and reverted. With `control` the gateway is not paused."""

import signal
import time

from openstack import ADMIN, API, admin_action, attach, cluster, connect, create, detach, make_type, settled
from rig import CONTROL, sh, until, verdict


def outcome(thing, *ends):
    until(lambda: thing.refresh() or thing.status in ends or "error" in thing.status, 70)
    return thing.status


volume = create(kind := make_type("disks"))
attachment = attach(volume, 0)
connect(attachment, 0).write("at first")
disk = connect(attachment, 0)
if not CONTROL:
    cluster.send("gateway-0", signal.SIGSTOP)
API.extend_attached_volume(ADMIN, settled(volume, "in-use"), 2)
extension = outcome(volume, "in-use")
cluster.send("gateway-0", signal.SIGCONT)
admin_action(volume, "os-reset_status", {"status": "in-use"})
time.sleep(3)
disk = connect(attachment, 0)
disk.write("the snapshot's data")
snapshot = settled(API.create_snapshot_force(ADMIN, volume, "kept", ""))
disk.write("the later data")

copies = [API.create(ADMIN, volume.size, "copy", "", volume_type=kind, **it) for it in ({"source_volume": volume}, {"snapshot": snapshot})]
clone, restored = (outcome(it, "available") for it in copies)
disk.disconnect()
detach(volume, attachment)
API.revert_to_snapshot(ADMIN, settled(volume), snapshot)
reverted = outcome(volume, "available")
found = sh(f"/usr/bin/python3 -m nbd -u {cluster.uri(volume.name)} -c 'print(h.pread(4096, 0).rstrip(bytes(1)).decode())'")
print(sh("grep -o 'volume-[^ ]* has [0-9]* bytes, and a volume can only grow' cinder.log | sort -u || true"))
verdict(
    {clone, restored, reverted} != {"available"},
    f"after an extension that ended as {extension}, a clone is {clone}, a volume from a snapshot is {restored}, and a revert is "
    f"{reverted} and leaves {found}",
)
