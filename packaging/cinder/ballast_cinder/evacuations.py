"""Asks Nova whether an instance is being evacuated. To Cinder that looks just like a cold migration."""

from cinder import context
from cinder.compute import nova

from ballast_cinder import client

# The first that gives a migration's type.
API_VERSION = "2.23"
# In seconds.
LIMIT = 20
ENDED = {"done", "completed", "failed", "error"}


def is_under_way(instance: str) -> bool:
    """It uses the account in the `[nova]` section of `cinder.conf`."""
    try:
        api = nova.novaclient(context.get_admin_context(), privileged_user=True, timeout=LIMIT, api_version=API_VERSION)
        moves = api.migrations.list(instance_uuid=instance)
    except Exception as error:  # Keystone's, Nova's and the configuration's have no other base in common.
        raise client.Conflict(f"Nova cannot be asked whether {instance} is being evacuated: {error!r}") from error
    return any(it.migration_type == "evacuation" and it.status not in ENDED for it in moves)
