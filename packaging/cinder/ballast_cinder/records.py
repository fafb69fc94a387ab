"""What Cinder's records of a volume's attachments say about the hosts that may use it.

A record that has no connector is pending, unless it is attached. Cinder's older calls make those, and its host is then unknown.
"""

import uuid
from itertools import product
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
        return len({_instance(it) for it in self.all}) == 1

    def hosts_of(self, record: Record) -> set[str]:
        """Those of its instance."""
        return {it.connector.get("nqn") for it in self.placed if _instance(it) == _instance(record)}

    def arriving(self, host: str) -> list[Record]:
        """Those that are pending while their instances are still on another host than this."""
        elsewhere = {_instance(it) for it in self.placed if it.connector.get("nqn") != host}
        return [it for it in self.pending if _instance(it) in elsewhere]

    def would_join_target(self, host: str, is_waiting: bool) -> bool:
        """Whether a pending record could put a migration's target and another instance on this host, whose writes may be waiting."""
        here = self.on(host)
        targets = [it for it in here if is_waiting and len(self.hosts_of(it)) > 1]
        pairs = [*product(self.arriving(host), here), *product(self.pending, targets)]
        return any(_instance(one) != _instance(other) for one, other in pairs)

    def settled_hosts(self, host: str | None = None, leaving: Connector | None = None) -> set[str]:
        """Those with an instance that is on no other, after a detach from `host` with the connector `leaving`."""
        gone = {it.id for it in self._ended_by(leaving, host)} if host and leaving else set()
        places: dict[str, set[str]] = {}
        # One that leaves for a record which is still pending has not gone to any that is placed.
        awaited = {_instance(it) for it in self.pending if not self._after(it)}
        moving = {_instance(it) for it in self.placed if it.id in gone} & awaited
        for record in (it for it in self.placed if it.id not in gone and _instance(it) not in moving):
            places.setdefault(_instance(record), set()).add(record.connector.get("nqn"))
        return {one for it in places.values() if len(it) == 1 for one in it}

    def hosts_called(self, connector: Connector) -> set[str]:
        """An operator who forces a detach may name the host without its NQN."""
        keys = [key for key in ("host", "initiator") if connector.get(key)]
        return {it.connector.get("nqn") for it in self.placed if keys and all(it.connector.get(key) == connector[key] for key in keys)}

    def staying_on(self, host: str, is_only_host: bool, leaving: Connector | None = None) -> list[Record]:
        """Those that will still need the host's connection after a detach with the connector `leaving`."""
        here = self.on(host) + (self.unplaced if is_only_host else [])
        gone = {it.id for it in self._ended_by(leaving, host)} if leaving else set()
        return [it for it in here if it.id not in gone]

    def moving(self, host: str, leaving: Connector) -> list[Record]:
        """The leaving records whose instances may have been evacuated. Nova then reserves the next before it ends the last."""
        return [it for it in self._ended_by(leaving, host) if self._is_moving(it, host)]

    def _after(self, record: Record) -> list[Record]:
        """Its instance's later records."""
        return [it for it in self.all if _instance(it) == _instance(record) and it.created_at > record.created_at]

    def _ended_by(self, connector: Connector, host: str) -> list[Record]:
        here = self.on(host)
        if TAG in connector:
            # There is none if the detach is a repeat.
            meant = [it for it in here if it.connector.get(TAG) == connector[TAG]]
        elif not (meant := self.unplaced + [it for it in here if it.connector == connector]):
            # An operator has written the connector, to force an instance off the host.
            return here if len({_instance(it) for it in here}) == 1 else []
        if meant and self._is_moving(meant[0], host):
            # Any other record that its instance has here is one whose deletion was lost.
            return meant[:1] + [it for it in here if _instance(it) == _instance(meant[0])]
        return meant[:1]

    def _is_moving(self, record: Record, host: str) -> bool:
        """Whether its instance has later records, and none of them is on the host."""
        later = {it.id for it in self._after(record)}
        return bool(later) and later.isdisjoint(it.id for it in self.on(host))


def _instance(record: Record) -> str:
    """A user that is no instance has one record."""
    return str(record.instance_uuid or record.id)
