"""Cinder's volumes and snapshots as Ballast's, attached over NVMe/TCP.

The driver keeps no state. Each host that uses a volume holds an attachment in Ballast, under its own
NQN, and connects to a name with that attachment's token. So a host that has been detached is refused for
ever, even if it is attached again. A volume is shared only while multiattach has it on several hosts.

An earlier release of the driver had the volume name its hosts instead. Those keep the bare name until they leave.
"""

import contextlib
import functools
import threading
import time
from collections.abc import Callable, Collection, Sequence

from cinder import context as contexts
from cinder import coordination, exception, interface, objects
from cinder.common import constants
from cinder.volume import configuration, driver, volume_types, volume_utils
from oslo_config import cfg
from oslo_log import log
from oslo_utils import units

from ballast_cinder import client, evacuations
from ballast_cinder.records import Connector, Records, tag

LOG = log.getLogger(__name__)

OPTIONS = [
    cfg.StrOpt(
        "ballast_cluster",
        default="/etc/cinder/ballast",
        help="A directory that holds the cluster's client.toml.",
    ),
    cfg.StrOpt(
        "ballast_credential",
        default="credentials/admin.pem",
        help="An admin credential. A relative path starts from ballast_cluster.",
    ),
    cfg.StrOpt("ballast_pool", help="The pool that holds this backend's volumes, in a cluster that has several."),
    cfg.IPOpt(
        "ballast_gateway_address",
        default="127.0.0.1",
        help="The IP address at which a host finds its gateway. By default each host has its own.",
    ),
    cfg.PortOpt("ballast_gateway_port", default=4420, help="The gateways' port for NVMe/TCP."),
    # Gain: a volume's instances can migrate to one host. It is off because both sides of a failed migration can then write.
    # Turn it on only if something else ends such a target at once. See journal/refusals.md.
    cfg.BoolOpt(
        "ballast_trust_migrations",
        default=False,
        help="Let a live migration's target share its host's connection to a multiattach volume with another instance.",
    ),
]
cfg.CONF.register_opts(OPTIONS, group=configuration.SHARED_CONF_GROUP)

NQN_PREFIX = "nqn.2027-01.local.ballast:"
# In seconds: how long a gateway may take to close a volume, or be found dead.
CLOSE_LIMIT = 15
# And how long Cinder may take to record a connector, once the driver has accepted it.
RECORD_LIMIT = 5
POLL = 0.2
RETRY_AFTER = 2
# The first format in which an attachment can wait on a shared volume.
WAITING_SINCE = 9

# Brings a host's attachment into line with Cinder's records, and returns whether that is done.
Settle = Callable[[objects.Volume, str], bool]


def _translated(method):
    """Turns the client's errors into the one that Cinder expects of a driver."""

    @functools.wraps(method)
    def translated(*args, **kwargs):
        try:
            return method(*args, **kwargs)
        except client.Error as error:
            raise exception.VolumeBackendAPIException(data=str(error)) from error

    return translated


@interface.volumedriver
class BallastDriver(driver.VolumeDriver):
    """Volumes in a Ballast cluster."""

    VERSION = "0.5.0"
    SUPPORTS_ACTIVE_ACTIVE = True

    def __init__(self, *args, **kwargs):
        super().__init__(*args, **kwargs)
        self.configuration.append_config_values(OPTIONS)
        self._client = client.Client(self.configuration.ballast_cluster, self.configuration.ballast_credential)

    @staticmethod
    def get_driver_options():
        return OPTIONS

    @_translated
    def check_for_setup_error(self):
        self._pool_status()

    def _pool_status(self) -> dict:
        """The room and the volumes of this backend's pool, or of a cluster that has only one."""
        status = self._client.get("status")
        pools = {pool["name"]: pool for pool in status.get("pools", [])} or {"default": status}
        name = self.configuration.ballast_pool or (next(iter(pools)) if len(pools) == 1 else "default")
        if name not in pools:
            raise client.NotFound(f"there is no pool {name}; set ballast_pool to one of {', '.join(pools)}")
        return pools[name]

    def _placed(self, volume: objects.Volume) -> str:
        """The name under which a volume is made."""
        pool = self.configuration.ballast_pool
        return f"{pool}/{volume.name}" if pool else volume.name

    @_translated
    def _update_volume_stats(self):
        status = self._pool_status()
        stored, writable = status["space"]["stored_bytes"], status["space"]["writable_bytes"]
        self._stats = {
            "volume_backend_name": self.configuration.safe_get("volume_backend_name") or "ballast",
            "vendor_name": "Ballast",
            "driver_version": self.VERSION,
            "storage_protocol": constants.NVMEOF_TCP,
            "backend_state": "up",
            "total_capacity_gb": round((stored + writable) / units.Gi, 2),
            "free_capacity_gb": round(writable / units.Gi, 2),
            "provisioned_capacity_gb": round(status["provisioned_bytes"] / units.Gi, 2),
            "total_volumes": status["volumes"],
            "reserved_percentage": self.configuration.reserved_percentage,
            "max_over_subscription_ratio": self.configuration.max_over_subscription_ratio,
            "thin_provisioning_support": True,
            "thick_provisioning_support": False,
            "QoS_support": True,
            "multiattach": True,
            "consistent_group_snapshot_enabled": True,
            # Cinder would skip zeroes even when it copies into an encrypted volume, where a hole decrypts as noise.
            "sparse_copy_volume": False,
            # Each volume is a subsystem of its own.
            "shared_targets": False,
        }

    # Volumes

    @_translated
    def create_volume(self, volume):
        limits = _limits(volume.volume_type_id)
        new = {"name": self._placed(volume), "size": volume.size * units.Gi, "shared": False}
        self._client.post("volumes", body=[new])
        self._order(volume, {"limit": limits})

    @_translated
    def delete_volume(self, volume):
        with contextlib.suppress(client.NotFound):
            self._cut_off(volume, None)
            _once_closed(self._order, volume, "delete")

    @_translated
    def extend_volume(self, volume, new_size):
        self._resize(volume, new_size)
        # Nova asks the host for the size once, and gives the guest whatever it is told.
        deadline = time.monotonic() + CLOSE_LIMIT
        while unaware := self._client.get("volumes", volume.name)["unaware"]:
            if time.monotonic() > deadline:
                raise client.Conflict(f"{volume.name} has grown, but {', '.join(unaware)} has not heard of that")
            time.sleep(POLL)

    def _resize(self, volume: objects.Volume, gibibytes: int) -> None:
        """An extension that failed may have left it larger than Cinder thinks."""
        if self._client.get("volumes", volume.name)["size"] < gibibytes * units.Gi:
            self._order(volume, {"resize": gibibytes * units.Gi})

    @_translated
    def retype(self, context, volume, new_type, diff, host):
        # A move to another backend is a migration, which Cinder does by copying.
        backend = volume_utils.extract_host(host.get("cluster_name") or host["host"])
        if backend != volume_utils.extract_host(volume.service_topic_queue):
            return False
        self._order(volume, {"limit": _limits(new_type["id"])})
        return True

    # Snapshots and clones

    @_translated
    def create_snapshot(self, snapshot):
        self._order_snapshot(snapshot.volume, snapshot.name, "create")

    @_translated
    def delete_snapshot(self, snapshot):
        with contextlib.suppress(client.NotFound):
            _once_closed(self._order_snapshot, snapshot.volume, snapshot.name, "delete")

    def snapshot_revert_use_temp_snapshot(self):
        # A rollback happens whole or not at all.
        return False

    @_translated
    def revert_to_snapshot(self, context, volume, snapshot):
        # Cinder reverts only a volume that it takes to be detached, as it may after a reset of its state.
        self._cut_off(volume, None)
        _once_closed(self._order_snapshot, volume, snapshot.name, "rollback")
        # It now has the snapshot's size.
        self._resize(volume, volume.size)

    @_translated
    def create_volume_from_snapshot(self, volume, snapshot):
        self._clone(snapshot.volume, snapshot.name, volume)

    @_translated
    def create_cloned_volume(self, volume, src_vref):
        self._clone_together([src_vref], [volume])

    def _clone_together(self, sources: Sequence[objects.Volume], volumes: Sequence[objects.Volume]) -> None:
        snapshots = [(source, f"for-{volume.name}") for source, volume in zip(sources, volumes, strict=True)]
        try:
            self._take_together(snapshots)
            for (source, name), volume in zip(snapshots, volumes, strict=True):
                self._clone(source, name, volume)
        finally:
            # A clone reads as before when its snapshot has been deleted.
            for source, name in snapshots:
                with contextlib.suppress(client.NotFound):
                    self._order_snapshot(source, name, "delete")

    def _take_together(self, snapshots: Sequence[tuple[objects.Volume, str]]) -> None:
        # A single one must not wait for `ballast upgrade finish`.
        if len(snapshots) == 1:
            self._order_snapshot(*snapshots[0], "create")
        else:
            self._client.post("snapshots", body=[{"volume": volume.name, "name": name} for volume, name in snapshots])

    @_translated
    def copy_volume_to_image(self, context, volume, image_service, image_meta):
        if not volume.volume_attachment:
            return super().copy_volume_to_image(context, volume, image_service, image_meta)
        # This host may be an instance's too, and ending the upload would end their one connection.
        clone = self._create_temp_cloned_volume(context, volume, status="uploading")
        try:
            clone.glance_metadata = volume.glance_metadata
            return super().copy_volume_to_image(context, clone, image_service, image_meta)
        finally:
            self.delete_volume(clone)
            clone.destroy()

    def _clone(self, source, snapshot, volume):
        limits, order = _limits(volume.volume_type_id), {"clone": [self._placed(volume)]}
        try:
            self._order_snapshot(source, snapshot, order)
        except client.Conflict as error:
            # The source is a clone of a clone, as deep as they go.
            if "flatten" not in str(error):
                raise
            self._flatten(source)
            self._order_snapshot(source, snapshot, order)
        self._resize(volume, volume.size)
        self._order(volume, {"limit": limits})

    def _flatten(self, volume):
        LOG.info("Flattening %s, so that it can be cloned.", volume.name)
        self._order(volume, "flatten")
        while (detail := self._client.get("volumes", volume.name))["parent"]:
            if obstacle := (detail["flattening"] or {}).get("obstacle"):
                raise client.Conflict(f"cannot flatten {volume.name}: {obstacle}")
            time.sleep(POLL)

    # Groups. Only Cinder knows their members. Where a method is not implemented, it takes the volumes one by one.

    @_translated
    def create_group_snapshot(
        self,
        context: contexts.RequestContext,
        group_snapshot: objects.GroupSnapshot,
        snapshots: Sequence[objects.Snapshot],
    ) -> tuple[None, None]:
        if not (snapshots and volume_utils.is_group_a_cg_snapshot_type(group_snapshot)):
            raise NotImplementedError
        self._take_together([(snapshot.volume, snapshot.name) for snapshot in snapshots])
        return None, None

    @_translated
    def create_group_from_src(
        self,
        context: contexts.RequestContext,
        group: objects.Group,
        volumes: Sequence[objects.Volume],
        group_snapshot: objects.GroupSnapshot | None = None,
        snapshots: Sequence[objects.Snapshot] | None = None,
        source_group: objects.Group | None = None,
        source_vols: Sequence[objects.Volume] | None = None,
    ) -> tuple[None, None]:
        if not (source_vols and volume_utils.is_group_a_cg_snapshot_type(group)):
            raise NotImplementedError
        self._clone_together(source_vols, volumes)
        return None, None

    # Attachments

    def validate_connector(self, connector):
        if "nqn" not in connector:
            raise exception.InvalidConnectorException(missing="nqn")

    def create_export(self, context, volume, connector):
        """Every gateway serves every volume."""

    def ensure_export(self, context, volume):
        """The monitors remember a volume's attachments."""

    def remove_export(self, context, volume):
        """There is none but the attachments, which terminate_connection ends."""

    @_translated
    @coordination.synchronized("ballast-{volume.id}")
    def initialize_connection(self, volume, connector, **kwargs):
        host = connector["nqn"]
        export = self._attach(volume, host)
        if Records(volume).pending:
            tag(connector)
        portal = (self.configuration.ballast_gateway_address, self.configuration.ballast_gateway_port, "tcp")
        data = {
            "target_nqn": NQN_PREFIX + export,
            "portals": [portal],
            "ns_id": "1",
            "host_nqn": host,
            "discard": True,
        }
        return {"driver_volume_type": constants.NVMEOF_VARIANT_2, "data": data}

    def _attach(self, volume: objects.Volume, host: str) -> str:
        """Returns the name by which `host` opens the volume. Its instances share that, and their one connection."""
        self._cut_off_forgotten(volume)
        named, holders = self._hosts(volume, host)
        others = (named | holders) - {host}
        is_migration = bool(others) and _is_migration(volume, host)
        records = Records(volume)
        if not self.configuration.ballast_trust_migrations and records.would_join_target(host, host in self._targets(volume)):
            raise client.Conflict(
                f"a migration's target would share {volume.name} with another instance on {host}, and could write beside its source. "
                "Choose another host, delete any attachment that is left over, or set ballast_trust_migrations"
            )
        if host in named:
            return volume.name
        can_wait = volume.multiattach and self._client.get("status")["format"] >= WAITING_SINCE
        if others and not is_migration and not (host in holders and records.are_of_one_instance()):
            # Sharing would free the target of a migration that began while the volume had one instance.
            for target in self._targets(volume) if can_wait else ():
                _once_closed(self._order, volume, {"attach": {"holder": target, "mode": "waiting"}})
            self._order(volume, {"share": True})
        mode = "migrating" if is_migration and host not in holders else "plain"
        if can_wait and records.arriving(host) and host not in holders and self._client.get("volumes", volume.name)["shared"]:
            mode = "waiting"
        export = _once_closed(self._order, volume, {"attach": {"holder": host, "mode": mode}})["export"]
        # Cinder does not say which pending record this call is for, and places that only after the answer.
        if volume.multiattach and len(records.pending) > len(records.arriving(host)) and host in self._targets(volume):
            threading.Thread(target=self._repeat, args=(self._free_if_settled, volume, host), daemon=True).start()
        return export

    def _targets(self, volume: objects.Volume) -> set[str]:
        """The hosts whose writes wait for a migration's source."""
        return {host for host, state in self._holders(volume, ()).items() if state == "migrating"}

    def _free_targets(self, volume: objects.Volume, settled: set[str]) -> None:
        """No detach frees a shared volume's target. A host's instances have one connection, so any of them frees it for all."""
        with contextlib.suppress(client.NotFound):
            if self._client.get("volumes", volume.name)["shared"]:
                for host in self._targets(volume) & settled:
                    _once_closed(self._order, volume, {"confirm": host})

    @coordination.synchronized("ballast-{volume.id}")
    def _free_if_settled(self, volume: objects.Volume, host: str) -> bool:
        settled = Records(volume).settled_hosts()
        self._free_targets(volume, settled)
        return host in settled

    def _cut_off_forgotten(self, volume: objects.Volume) -> None:
        """A reset of the volume's state deletes its records with no word to the driver."""
        hosts = set().union(*self._hosts(volume))
        # One of those that are pending is the caller's.
        records = _once_recorded(volume, lambda it: hosts <= it.hosts() or len(it.pending) <= 1)
        unknown = hosts - records.hosts()
        if len(unknown) <= len(records.unplaced):
            return
        if records.unplaced:
            raise client.Conflict(
                f"{volume.name} is attached to {', '.join(sorted(unknown))}, and Cinder's records do not say which of those still use it. "
                "End the others with `ballast volume detach`"
            )
        self._cut_off(volume, unknown)

    @_translated
    @coordination.synchronized("ballast-{volume.id}")
    def terminate_connection(self, volume, connector, **kwargs):
        """Without a connector, every host is cut off."""
        if not connector:
            self._cut_off(volume, None)
        elif not (host := connector.get("nqn") or self._host_called(volume, connector)):
            LOG.info("%s is attached to no host.", volume.name)
        elif self._is_needed(volume, host, connector) and not self._is_lost(volume, host, connector, kwargs.get("force", False)):
            # Two of a host's instances share one connection, which the last to leave ends.
            threading.Thread(target=self._watch_departures, args=(volume, host), daemon=True).start()
        else:
            self._cut_off(volume, {host})
        if connector and volume.multiattach:
            self._free_targets(volume, Records(volume).settled_hosts(host, connector))

    def _host_called(self, volume: objects.Volume, connector: Connector) -> str | None:
        found = Records(volume).hosts_called(connector)
        if len(found) != 1 and any(self._hosts(volume)):
            raise client.Conflict(f"cannot tell which host of {volume.name} is meant. Give its NQN, or no connector to detach them all")
        return next(iter(found), None)

    def _is_needed(self, volume: objects.Volume, host: str, leaving: Connector | None = None) -> bool:
        is_only_host = set().union(*self._hosts(volume, host)) == {host}

        def has_users(records: Records) -> bool:
            return bool(records.staying_on(host, is_only_host, leaving))

        return has_users(_once_recorded(volume, has_users))

    def _is_lost(self, volume: objects.Volume, host: str, leaving: Connector, is_forced: bool) -> bool:
        """Whether Nova has given up a host that still has other instances. The one that leaves could write through their connection."""
        records = Records(volume)
        staying = records.staying_on(host, is_only_host=False, leaving=leaving)
        if host not in set().union(*self._hosts(volume, host)):
            return True
        why = "a detach that is forced does not show that its instance has stopped"
        if not (is_forced and staying):
            try:
                return any(evacuations.has_begun_since(it) for it in records.moving(host, leaving))
            except client.Conflict as error:
                # Nova does not repeat this detach, and a guest that has migrated live already runs on its target.
                self._free_targets(volume, records.settled_hosts(host, leaving))
                why = f"{error}. First mend the [nova] section of cinder.conf"
        raise client.Conflict(
            f"{host} could still write {volume.name}, for the sake of {', '.join(it.id for it in staying)}, and {why}. If those "
            f"attachments are left over, delete them. To cut the whole host off, run `ballast volume detach {volume.name} --holder {host}`"
        )

    def _watch_departures(self, volume: objects.Volume, host: str) -> None:
        """Cinder forgets an attachment only after the driver's answer, so two that go together each see the other."""
        self._repeat(self._cut_off_if_gone, volume, host)

    def _repeat(self, settle: Settle, volume: objects.Volume, host: str) -> None:
        deadline = time.monotonic() + CLOSE_LIMIT
        while True:
            try:
                if settle(volume, host) or time.monotonic() > deadline:
                    return
                time.sleep(POLL)
            except client.Error as error:
                # Nobody else would do it. The attachments are looked at anew each time.
                LOG.warning("the attachment of %s to %s may be out of date, and will be tried again: %s", volume.name, host, error)
                time.sleep(RETRY_AFTER)

    @coordination.synchronized("ballast-{volume.id}")
    def _cut_off_if_gone(self, volume, host):
        if self._is_needed(volume, host):
            return False
        self._cut_off(volume, {host})
        return True

    def _cut_off(self, volume: objects.Volume, leaving: Collection[str] | None) -> None:
        """Once this returns, no write through the attachments of these hosts can land. None means all hosts."""
        with contextlib.suppress(client.NotFound):
            named, holders = self._hosts(volume, *(leaving or ()))
            leaving = set(named | holders if leaving is None else leaving)
            # A migration's target goes first, or its source's end would let its waiting writes in.
            targets = {host for host, state in self._holders(volume, leaving).items() if host in leaving and state == "migrating"}
            for host in targets:
                _once_closed(self._order, volume, {"detach": host})
            for host in named & leaving:
                self._order(volume, {"disallow_host": host})
            # If an earlier call was cut short, the attachment has gone but its writes may not have ended.
            for host in leaving - targets:
                _once_closed(self._order, volume, {"detach": host})
            if len((named | holders) - leaving) <= 1:
                self._unshare(volume)
                self._confirm_last_host(volume)

    def _confirm_last_host(self, volume: objects.Volume) -> None:
        """A detach frees a migration's target only if the source had an attachment, and there was no other target."""
        detail = self._client.get("volumes", volume.name)
        if [it["state"] for it in detail["attachments"]] == ["migrating"] and not detail["nvme_hosts"]:
            for host in self._hosts(volume)[1]:
                _once_closed(self._order, volume, {"confirm": host})

    def _unshare(self, volume):
        try:
            _once_closed(self._order, volume, {"share": False})
        except client.Conflict as error:
            LOG.warning("%s stays shared, which makes its reads slower: %s", volume.name, error)

    def _hosts(self, volume: objects.Volume, *callers: str) -> tuple[set[str], set[str]]:
        """The hosts that the volume names, and those that hold an attachment."""
        try:
            return set(self._client.get("volumes", volume.name)["nvme_hosts"]), set(self._holders(volume, callers))
        except client.NotFound:
            return set(), set()

    def _holders(self, volume: objects.Volume, callers: Collection[str]) -> dict[str, str]:
        """The state of each host's attachment. A holder whose text a restore has lost may be a host. The rest are an operator's."""
        hosts = {client.unknown_holder(it): it for it in Records(volume).hosts().union(callers) if it}
        attachments = self._client.get("volumes", volume.name)["attachments"]
        return {hosts.get(it["holder"], it["holder"]): it["state"] for it in attachments if it["holder"].startswith(("nqn.", "unknown-"))}

    def _order(self, volume, order):
        return self._client.post("volumes", volume.name, body=order)

    def _order_snapshot(self, volume, name, order):
        self._client.post("snapshots", volume.name, name, body=order)


def _once_closed(order, *arguments):
    """A gateway takes a moment to close a volume whose last host has just left."""
    deadline = time.monotonic() + CLOSE_LIMIT
    while True:
        try:
            return order(*arguments)
        except client.Conflict:
            if time.monotonic() > deadline:
                raise
        time.sleep(POLL)


def _once_recorded(volume: objects.Volume, is_enough: Callable[[Records], bool]) -> Records:
    """A record that has just been connected still has no connector, so it is given time to show its host."""
    deadline = time.monotonic() + RECORD_LIMIT
    while (records := Records(volume)).pending and not is_enough(records) and time.monotonic() < deadline:
        time.sleep(POLL)
    return records


def _is_migration(volume: objects.Volume, host: str) -> bool:
    """Only that, or another instance of a multiattach volume, may bring a volume to a second host."""
    records = Records(volume)
    # Cinder's older calls reserve a volume by its status alone, and make their record last.
    is_reserved = volume.multiattach and volume.status == "attaching" and all(it.attach_status == "attached" for it in records.all)
    if not (records.pending or records.unplaced or records.on(host) or is_reserved):
        why = "has an attachment on another host, and one cannot be moved"
    elif records.pending and all(len(records.hosts_of(it) - {host}) > 1 for it in records.pending):
        why = "is still attached to both hosts of an earlier migration"
    elif volume.multiattach and not (records.pending and records.are_of_one_instance()):
        return False
    elif not records.are_of_one_instance():
        why = "is still attached to another instance"
    elif records.pending and (records.on(host) or len(records.hosts()) > 1):
        why = "is still attached to both hosts of an earlier migration"
    else:
        return True
    raise client.Conflict(f"{volume.name} {why}. Delete the attachment that is left over, with `openstack volume attachment delete`")


def _limits(volume_type_id):
    """What a volume type's QoS specs ask of the back end. Zero is no limit, or the usual weight."""
    qos = volume_type_id and volume_types.get_volume_type_qos_specs(volume_type_id)["qos_specs"]
    specs = qos["specs"] if qos and qos["consumer"] != "front-end" else {}

    def number(key, default=0):
        text = str(specs.get(key, default))
        if not text.isdecimal():
            raise exception.InvalidQoSSpecs(reason=f"{key} must be a whole number, and is {text!r}")
        return int(text)

    return {
        "operations_per_second": number("total_iops_sec"),
        "bytes_per_second": number("total_bytes_sec"),
        "burst": {"secs": number("burst_seconds", 1), "nanos": 0},
        "weight": number("weight"),
    }
