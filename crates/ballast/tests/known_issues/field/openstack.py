"""Cinder's own API layer, scheduler and volume manager, with the driver of $REPOSITORY, on a cluster with three gateways.

Only the message bus and Nova are stand-ins. Run scripts/install-test-tools first, or name a Python that has Cinder in
$CINDER_PYTHON."""

import os
import sys

PYTHON = os.path.abspath(os.environ.get("CINDER_PYTHON", os.environ["REPOSITORY"] + "/target/cinder/venv/bin/python"))
if sys.executable != PYTHON:
    os.execv(PYTHON, [PYTHON, "-B", *sys.argv])
if "RIG_DIR" in os.environ:
    from cinder import monkey_patch

    monkey_patch.patch()

from rig import Cluster, NvmeHost, give_up, until

REPOSITORY = os.environ["REPOSITORY"]
sys.path.append(f"{REPOSITORY}/packaging/cinder")
cluster = Cluster(gateways=3)

import uuid
from unittest import mock

from cinder import objects

objects.register_all()
from oslo_log import log

from cinder import compute, context, rpc, service
from cinder.common import config
from cinder.db import migration
from cinder.volume import api, volume_types

open("cinder.conf", "w").write(f"""
[DEFAULT]
transport_url = fake:/
state_path = {os.getcwd()}
log_file = cinder.log
auth_strategy = noauth
my_ip = 127.0.0.1
quota_volumes = -1
quota_snapshots = -1
scheduler_driver_init_wait_time = 1
[database]
connection = sqlite:///cinder.db
sqlite_synchronous = false
[oslo_concurrency]
lock_path = locks
[key_manager]
backend = cinder.keymgr.conf_key_mgr.ConfKeyManager
fixed_key = {"5a" * 32}
[ballast]
volume_driver = ballast_cinder.driver.BallastDriver
volume_backend_name = ballast
ballast_cluster = {cluster.dir}
max_over_subscription_ratio = 1000
""")
compute.API = mock.Mock()
log.register_options(config.CONF)
config.CONF(["--config-file", "cinder.conf"], project="cinder")
log.setup(config.CONF, "cinder")
sys.excepthook = give_up
migration.db_sync()
rpc.init(config.CONF)
scheduler = service.Service.create(binary="cinder-scheduler")
scheduler.start()
backend = service.Service.create(host="controller@ballast", service_name="ballast", binary="cinder-volume", coordination=True)
backend.start()
assert until(lambda: scheduler.manager.driver.host_manager.service_states, 60), "the scheduler has not heard of the backend"
ADMIN, API = context.RequestContext(str(uuid.uuid4()), str(uuid.uuid4()), is_admin=True), api.API()


def settled(thing, status="available", seconds=60):
    assert until(lambda: thing.refresh() or thing.status == status, seconds), f"it is {thing.status}, and not {status}"
    return thing


def make_type(name, multiattach=False):
    specs = {"volume_backend_name": "ballast", **({"multiattach": "<is> True"} if multiattach else {})}
    return objects.VolumeType.get_by_id(ADMIN, volume_types.create(ADMIN, name, specs)["id"])


def create(kind, size=1, **source):
    return settled(API.create(ADMIN, size, "disk", "", volume_type=kind, **source))


def connector(host):
    """What os-brick says of the compute host with this number, which is also that of its gateway."""
    return {
        "host": f"compute-{host}",
        "initiator": f"iqn.1993-08.org.debian:01:{host:012}",
        "multipath": False,
        "nqn": f"nqn.2014-08.org.nvmexpress:uuid:00000000-0000-4000-8000-{host:012}",
    }


def attach(volume, host, instance=None, reserved=None):
    """Makes Nova's calls, and returns the attachment."""
    volume.refresh()
    if reserved:
        attachment = API.attachment_update(ADMIN, reserved, connector(host))
    else:
        attachment = API.attachment_create(ADMIN, volume, instance or str(uuid.uuid4()), connector(host))
    attachment.attach_status, volume.status, volume.attach_status = "attached", "in-use", "attached"
    attachment.save()
    volume.save()
    return attachment


def connect(attachment, host, **more):
    return NvmeHost(cluster, host, connector(host)["nqn"], attachment.connection_info["target_nqn"], **more)


def detach(volume, attachment):
    API.attachment_delete(ADMIN, objects.VolumeAttachment.get_by_id(ADMIN, attachment.id))
    volume.refresh()


def confirm(volume, host):
    """An operator frees a migration's target, for a source whose deletion may be lost."""
    cluster.do(f"volume confirm {volume.name} --holder {connector(host)['nqn']}")


def admin_action(volume, name, body):
    """Runs Cinder's own handler of POST /volumes/ID/action, with its checks of the body."""
    from cinder.api.contrib import admin_actions
    from cinder.api.openstack import api_version_request, wsgi

    request = wsgi.Request.blank(f"/v3/volumes/{volume.id}/action")
    request.environ["cinder.context"], request.api_version_request = ADMIN, api_version_request.APIVersionRequest("3.0")
    controller = admin_actions.VolumeAdminController()
    getattr(controller, controller.wsgi_actions[name])(request, volume.id, body={name: body})
    volume.refresh()


def start_nova(*moves):
    import nova

    nova.serve(*moves)


def holders(volume):
    return [(it["holder"][-1], it["state"]) for it in cluster.get(f"volume info {volume.name}")["attachments"]]


def trust_migrations():
    """Lets a migration's target and another instance have one host."""
    config.CONF.set_override("ballast_trust_migrations", True, "backend_defaults")
