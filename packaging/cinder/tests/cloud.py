"""Cinder's real API layer, scheduler and volume manager, for the scripts beside this one. Each is run as

    SCRIPT CLUSTER-DIRECTORY BALLAST-PROGRAM GUEST-NQN

Only the message bus and Nova are stand-ins. The compute host is a guest that runs os-brick: each line
that a script prints is a command for it, and is answered with an empty line once it has succeeded.
"""

# Cinder must patch the standard library, and register its objects, before the rest is imported.
# ruff: noqa: E402

from cinder import monkey_patch

monkey_patch.patch()

import json
import shlex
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


def hosts(volume):
    """Those that can connect to it."""
    detail = info(volume)
    return detail["nvme_hosts"] + [it["holder"] for it in detail["attachments"]]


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


def make_type(name, multiattach=True, **specs):
    extra = {"multiattach": "<is> True"} if multiattach else {}
    created = volume_types.create(ADMIN, name, {"volume_backend_name": "ballast", **extra})
    qos = qos_specs.create(ADMIN, name, {"consumer": "back-end", **specs})
    qos_specs.associate_qos_with_type(ADMIN, qos.id, created["id"])
    return objects.VolumeType.get_by_id(ADMIN, created["id"])


def create(size, volume_type=None, **source):
    return settled(API.create(ADMIN, size, "test", "", volume_type=volume_type or LIMITED, **source))


def attach(volume, nqn=GUEST_NQN, instance=None):
    attachment = API.attachment_create(ADMIN, volume, instance or str(uuid.uuid4()), {"nqn": nqn, "host": nqn[-8:]})
    # What the REST layer does when Nova says that the attachment is complete.
    attachment.attach_status, volume.status, volume.attach_status = "attached", "in-use", "attached"
    attachment.save()
    volume.save()
    volume.refresh()
    return attachment


def detach(volume, attachment):
    API.attachment_delete(ADMIN, objects.VolumeAttachment.get_by_id(ADMIN, attachment.id))
    volume.refresh()


def write(word, mebibyte=0, device="/dev/nvme0n1"):
    guest(f"yes {word} | dd of={device} bs=1M seek={mebibyte} count=1 iflag=fullblock oflag=direct")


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
