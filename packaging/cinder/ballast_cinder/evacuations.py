"""Asks Nova whether an instance has been evacuated. To Cinder that looks just like a cold migration."""

from datetime import datetime

from cinder import context
from cinder.compute import nova

from ballast_cinder import client
from ballast_cinder.records import Record

# The first that gives a migration's type.
API_VERSION = "2.23"
# In seconds.
LIMIT = 20


def has_begun_since(record: Record) -> bool:
    """One that has failed counts until the next move. This uses the account in the `[nova]` section of `cinder.conf`."""
    instance, since = record.instance_uuid, record.created_at.replace(tzinfo=None)
    try:
        api = nova.novaclient(context.get_admin_context(), privileged_user=True, timeout=LIMIT, api_version=API_VERSION)
        moves = api.migrations.list(instance_uuid=instance)
    except Exception as error:  # Keystone's, Nova's and the configuration's have no other base in common.
        raise client.Conflict(f"Nova cannot be asked whether {instance} is being evacuated: {error!r}") from error
    later = sorted((it for it in moves if datetime.fromisoformat(it.created_at) > since), key=lambda it: it.created_at)
    return any(it.migration_type == "evacuation" and (it.status in ("done", "completed") or it is later[-1]) for it in later)
