"""What Cinder's records of a volume's attachments say about the hosts that may use it.

A record that has no connector is pending, unless it is attached. Cinder's older calls make those, and its host is then unknown.
"""

import uuid
from typing import Any, TypeAlias

from cinder import context, objects

Connector = dict[str, Any]
Record: TypeAlias = objects.VolumeAttachment

TAG = "ballast_tag"


def tag(connector: Connector) -> None:
    """Cinder never says which record a call is about. But it stores the connector, and gives it back at the detach."""
    connector[TAG] = str(uuid.uuid4())


class Records:
    """As they are now. Those in a request's volume are as they were when it began."""

    def __init__(self, volume: objects.Volume) -> None:
        found = objects.VolumeAttachmentList.get_all_by_volume_id(context.get_admin_context(), volume.id)
        self.all = sorted(found, key=lambda it: it.created_at)
        self.placed = [it for it in self.all if it.connector]
        self.unplaced = [it for it in self.all if not it.connector and it.attach_status == "attached"]
        self.pending = [it for it in self.all if not it.connector and it.attach_status != "attached"]

    def hosts(self) -> set[str]:
        return {it.connector.get("nqn") for it in self.placed}

    def on(self, host: str) -> list[Record]:
        return [it for it in self.placed if it.connector.get("nqn") == host]

    def are_of_one_instance(self) -> bool:
        return len({it.instance_uuid or it.id for it in self.all}) == 1

    def hosts_called(self, connector: Connector) -> set[str]:
        """An operator who forces a detach may name the host without its NQN."""
        keys = [key for key in ("host", "initiator") if connector.get(key)]
        return {it.connector.get("nqn") for it in self.placed if keys and all(it.connector.get(key) == connector[key] for key in keys)}

    def staying_on(self, host: str, is_only_host: bool, leaving: Connector | None = None) -> list[Record]:
        """Those that will still need the host's connection after a detach with the connector `leaving`."""
        here = self.on(host) + (self.unplaced if is_only_host else [])
        gone = self._record_of(leaving, host) if leaving else None
        return [it for it in here if gone is None or not _goes_with(it, gone)]

    def _record_of(self, connector: Connector, host: str) -> Record | None:
        if TAG in connector:
            # There is none if the detach is a repeat.
            candidates = [it for it in self.placed if it.connector.get(TAG) == connector[TAG]]
        else:
            candidates = self.unplaced + sorted(self.on(host), key=lambda it: it.connector != connector)
        return next(iter(candidates), None)


def _goes_with(record: Record, gone: Record) -> bool:
    """An instance's older record on the same host is one whose deletion was lost."""
    is_leftover = gone.instance_uuid and record.instance_uuid == gone.instance_uuid and record.created_at < gone.created_at
    return bool(record.id == gone.id or is_leftover)
