"""A volume's whole life. See cloud.py."""

import cloud  # noqa: F401 It patches the standard library, so it comes first.

# isort: split

import os
import signal
import sys
import time
import uuid
from unittest import mock

from ballast_cinder import client
from cinder import objects
from cloud import (
    ADMIN,
    API,
    GIB,
    GUEST_NQN,
    OTHER_NQN,
    PROCESSES,
    assert_holds,
    attach,
    ballast,
    brick,
    create,
    delete,
    detach,
    guest,
    hosts,
    info,
    make_type,
    manager,
    settled,
    until,
    write,
)

print("Creation, limits and statistics", file=sys.stderr)
volume = create(1)
limits = info(volume)["limits"]
assert (limits["operations_per_second"], limits["bytes_per_second"], limits["weight"]) == (5000, 100000000, 200)
stats = manager.driver.get_volume_stats(refresh=True)
assert stats["provisioned_capacity_gb"] == 1 and 0 < stats["free_capacity_gb"] <= stats["total_capacity_gb"]
API.retype(ADMIN, volume, make_type("faster", total_iops_sec="9000").id, "never")
limits = info(settled(volume))["limits"]
assert (limits["operations_per_second"], limits["bytes_per_second"]) == (9000, 0)

print("Attachment, a snapshot and growth, with a monitor dead", file=sys.stderr)
os.kill(PROCESSES["monitor-0"]["pid"], signal.SIGKILL)
attachment = attach(volume)
brick("connect", attachment, "/dev/nvme0n1")
write("first")
snapshot = settled(API.create_snapshot_force(ADMIN, volume, "test", ""))
write("second")
API.extend_attached_volume(ADMIN, volume, 2)
settled(volume, "in-use")
brick("extend", attachment, 2 * GIB)
write("last", mebibyte=2047)

print("One instance leaves a host just as another comes", file=sys.stderr)
leaving, coming = attach(volume, OTHER_NQN), API.attachment_create(ADMIN, volume, str(uuid.uuid4()))
manager.driver.initialize_connection(volume, {"nqn": OTHER_NQN})


def record_connector(_seconds):
    """What Cinder does only after the driver has answered."""
    coming.connector, coming.attach_status = {"nqn": OTHER_NQN}, "attached"
    coming.save()


# No watcher may be running yet, since its sleep would record the connector too soon.
with mock.patch("ballast_cinder.driver.time", monotonic=time.monotonic, sleep=record_connector):
    with mock.patch("ballast_cinder.driver.BallastDriver._watch_departures"):
        detach(volume, leaving)
assert OTHER_NQN in hosts(volume)
detach(volume, coming)
assert hosts(volume) == [GUEST_NQN]

print("A second instance on the host, and a second host", file=sys.stderr)
neighbour, target = attach(volume), attach(volume, "nqn.2027-01.test:target")
assert info(volume)["shared"] and len(hosts(volume)) == 2
neighbour.refresh()
detach(volume, neighbour)
# Nova sends a detach again after a timeout.
manager.driver.terminate_connection(volume, neighbour.connector)
detach(volume, target)
assert not info(volume)["shared"] and hosts(volume) == [GUEST_NQN]
guest("dd if=/dev/nvme0n1 bs=4k count=1 iflag=direct | grep -q second")

print("An upload to an image, from the instance's own host", file=sys.stderr)
with (
    mock.patch("cinder.volume.volume_utils.brick_get_connector_properties", return_value={"nqn": GUEST_NQN}),
    mock.patch("cinder.volume.volume_utils.brick_get_connector") as connector,
    mock.patch("cinder.volume.volume_utils.upload_volume"),
):
    manager.driver.copy_volume_to_image(ADMIN, volume, None, {"id": "image"})
assert hosts(volume) == [GUEST_NQN]
assert volume.name not in connector().disconnect_volume.call_args.args[0]["target_nqn"]
assert [it["name"] for it in ballast("volume", "list")] == [volume.name]

print("Two instances leave a host together", file=sys.stderr)
pair = [attach(volume, "nqn.2027-01.test:target") for _ in range(2)]
# Cinder forgets an attachment only after the driver has answered.
for leaving in pair:
    manager.attachment_delete(ADMIN, leaving.id, volume)
for leaving in pair:
    volume.finish_detach(leaving.id)
until(lambda: hosts(volume) == [GUEST_NQN] and not info(volume)["shared"])
volume.refresh()

print("The same, while the monitors are away for longer than a request lasts", file=sys.stderr)
pair = [attach(volume, "nqn.2027-01.test:target") for _ in range(2)]
for leaving in pair:
    manager.attachment_delete(ADMIN, leaving.id, volume)
away = client.Error("no monitor with a quorum answered")
with mock.patch.object(client.Client, "_request", side_effect=away) as request:
    for leaving in pair:
        volume.finish_detach(leaving.id)
    until(lambda: request.call_count >= len(pair))
until(lambda: hosts(volume) == [GUEST_NQN] and not info(volume)["shared"])
volume.refresh()

print("Clones", file=sys.stderr)
restored, clone = create(3, snapshot=snapshot), create(2, source_volume=volume)
assert_holds(restored, "first")
assert info(restored)["limits"]["operations_per_second"] == 5000
assert [it["name"] for it in ballast("snapshot", "list", volume.name)] == [snapshot.name]
for _ in range(17):
    parent, clone = clone, create(2, source_volume=clone)
    delete(parent)

print("Detachment and reversion", file=sys.stderr)
brick("disconnect", attachment, "None")
guest("[ ! -e /dev/nvme0n1 ]")
detach(volume, attachment)
assert hosts(settled(volume)) == []
API.revert_to_snapshot(ADMIN, volume, snapshot)
assert_holds(settled(volume), "first")

print("Deletion", file=sys.stderr)
API.delete_snapshot(ADMIN, snapshot)
until(lambda: not objects.Snapshot.exists(ADMIN, snapshot.id))
assert ballast("snapshot", "list", volume.name) == []
delete(volume)
assert_holds(restored, "first")
assert_holds(clone, "second")
delete(restored)
ballast("volume", "delete", clone.name, "--yes")
delete(clone)
assert ballast("volume", "list") == []
os._exit(0)
