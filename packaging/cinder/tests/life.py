"""A volume's whole life, under Cinder's real API layer, scheduler and volume manager.

    life.py CLUSTER-DIRECTORY BALLAST-PROGRAM GUEST-NQN

Only the message bus and Nova are stand-ins. The compute host is a guest that runs os-brick: each line
that this prints is a command for it, and is answered with an empty line once it has succeeded.
"""

from cinder import monkey_patch

monkey_patch.patch()

import json
import os
import shlex
import signal
import subprocess
import sys
import time
import uuid
from pathlib import Path
from unittest import mock

from cinder import objects

objects.register_all()

from cinder import compute, context, rpc, service
from cinder.common import config
from cinder.db import migration
from cinder.volume import api, qos_specs, volume_types
from oslo_log import log

from ballast_cinder import client

CLUSTER, PROGRAM, GUEST_NQN = sys.argv[1:]
PROCESSES = {it["name"]: it for it in json.loads(Path(CLUSTER, "cluster.json").read_text())["processes"]}
GIB = 1 << 30
OTHER_NQN = "nqn.2027-01.test:other"


def start_cinder():
    address, port = PROCESSES["gateway-0"]["nvme"].split(":")
    Path("cinder.conf").write_text(f"""
[DEFAULT]
transport_url = fake:/
state_path = {Path.cwd()}
use_stderr = true
auth_strategy = noauth
quota_volumes = -1
scheduler_driver_init_wait_time = 1
default_log_levels = cinder=WARN,cinder.quota=ERROR,alembic=WARN
[database]
connection = sqlite:///cinder.db
sqlite_synchronous = false
[oslo_concurrency]
lock_path = locks
[ballast]
volume_driver = ballast_cinder.driver.BallastDriver
volume_backend_name = ballast
ballast_cluster = {CLUSTER}
ballast_gateway_address = {address}
ballast_gateway_port = {port}
max_over_subscription_ratio = 1000
""")
    log.register_options(config.CONF)
    config.CONF(["--config-file", "cinder.conf"], project="cinder")
    log.setup(config.CONF, "cinder")
    migration.db_sync()
    rpc.init(config.CONF)
    scheduler = service.Service.create(binary="cinder-scheduler")
    scheduler.start()
    volumes = service.Service.create(
        host="test@ballast", service_name="ballast", binary="cinder-volume", coordination=True
    )
    volumes.start()
    until(lambda: scheduler.manager.driver.host_manager.service_states)
    return volumes.manager


def ballast(*words):
    return json.loads(subprocess.check_output([PROGRAM, "--cluster", CLUSTER, "--json", *words]))


def info(volume):
    return ballast("volume", "info", volume.name)


def guest(command):
    print(command, flush=True)
    assert sys.stdin.readline() == "\n"


def brick(verb, attachment, expected):
    request = shlex.quote(f"{verb} {json.dumps(attachment.connection_info)}")
    guest(f"echo {request} >/run/brick-request && [ $(cat /run/brick-answer) = {expected} ]")


def until(condition):
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.05)


def settled(thing, status="available"):
    def has_settled():
        thing.refresh()
        assert "error" not in thing.status, thing
        return thing.status == status

    until(has_settled)
    return thing


def make_type(name, **specs):
    created = volume_types.create(ADMIN, name, {"volume_backend_name": "ballast", "multiattach": "<is> True"})
    qos = qos_specs.create(ADMIN, name, {"consumer": "back-end", **specs})
    qos_specs.associate_qos_with_type(ADMIN, qos.id, created["id"])
    return objects.VolumeType.get_by_id(ADMIN, created["id"])


def create(size, **source):
    return settled(API.create(ADMIN, size, "test", "", volume_type=LIMITED, **source))


def attach(volume, nqn=GUEST_NQN):
    attachment = API.attachment_create(ADMIN, volume, str(uuid.uuid4()), {"nqn": nqn, "host": nqn[-8:]})
    # What the REST layer does when Nova says that the attachment is complete.
    attachment.attach_status, volume.status, volume.attach_status = "attached", "in-use", "attached"
    attachment.save()
    volume.save()
    volume.refresh()
    return attachment


def detach(volume, attachment):
    API.attachment_delete(ADMIN, objects.VolumeAttachment.get_by_id(ADMIN, attachment.id))
    volume.refresh()


def write(word, mebibyte=0):
    guest(f"yes {word} | dd of=/dev/nvme0n1 bs=1M seek={mebibyte} count=1 iflag=fullblock oflag=direct")


def assert_holds(volume, word):
    uri = f"{PROCESSES['gateway-0']['nbd']}/{volume.name}"
    found = subprocess.check_output(["/usr/bin/python3", "-m", "nbd", "-u", uri, "-c", "print(h.pread(8, 0))"])
    assert word in found.decode(), found
    assert info(volume)["size"] == volume.size * GIB


def delete(volume):
    API.delete(ADMIN, volume, cascade=True)
    until(lambda: not objects.Volume.exists(ADMIN, volume.id))


compute.API = mock.Mock()
manager = start_cinder()
ADMIN = context.RequestContext(str(uuid.uuid4()), str(uuid.uuid4()), is_admin=True)
API = api.API()
LIMITED = make_type("limited", total_iops_sec="5000", total_bytes_sec="100000000", weight="200")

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
assert OTHER_NQN in info(volume)["nvme_hosts"]
detach(volume, coming)
assert info(volume)["nvme_hosts"] == [GUEST_NQN]

print("A second instance on the host, and a second host", file=sys.stderr)
neighbour, target = attach(volume), attach(volume, "nqn.2027-01.test:target")
assert info(volume)["shared"] and len(info(volume)["nvme_hosts"]) == 2
detach(volume, neighbour)
detach(volume, target)
assert not info(volume)["shared"] and info(volume)["nvme_hosts"] == [GUEST_NQN]
guest("dd if=/dev/nvme0n1 bs=4k count=1 iflag=direct | grep -q second")

print("An upload to an image, from the instance's own host", file=sys.stderr)
with (
    mock.patch("cinder.volume.volume_utils.brick_get_connector_properties", return_value={"nqn": GUEST_NQN}),
    mock.patch("cinder.volume.volume_utils.brick_get_connector") as connector,
    mock.patch("cinder.volume.volume_utils.upload_volume"),
):
    manager.driver.copy_volume_to_image(ADMIN, volume, None, {"id": "image"})
assert info(volume)["nvme_hosts"] == [GUEST_NQN]
assert not connector().disconnect_volume.call_args.args[0]["target_nqn"].endswith(volume.name)
assert [it["name"] for it in ballast("volume", "list")] == [volume.name]

print("Two instances leave a host together", file=sys.stderr)
pair = [attach(volume, "nqn.2027-01.test:target") for _ in range(2)]
# Cinder forgets an attachment only after the driver has answered.
for leaving in pair:
    manager.attachment_delete(ADMIN, leaving.id, volume)
for leaving in pair:
    volume.finish_detach(leaving.id)
until(lambda: info(volume)["nvme_hosts"] == [GUEST_NQN] and not info(volume)["shared"])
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
until(lambda: info(volume)["nvme_hosts"] == [GUEST_NQN] and not info(volume)["shared"])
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
assert info(settled(volume))["nvme_hosts"] == []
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
