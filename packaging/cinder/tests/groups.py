"""Groups of volumes, with a database writing to them. See cloud.py. It needs no compute host."""

import cloud  # noqa: F401 It patches the standard library, so it comes first.

# isort: split

import os
import subprocess
import sys

from cinder import objects
from cinder.group import api
from cinder.volume import group_types
from cloud import ADMIN, PROCESSES, ballast, create, make_type, settled, until

GROUPS = api.API()
UNLIMITED = make_type("unlimited")
# It writes each row's number to its log, and then to its table, for as long as its input is open.
DATABASE = """
import itertools, select, sys, nbd
disks = [nbd.NBD(), nbd.NBD()]
for disk, uri in zip(disks, sys.argv[1:]):
    disk.connect_uri(uri)
for row in itertools.takewhile(lambda _: not select.select([0], [], [], 0)[0], itertools.count(1)):
    for disk in disks:
        disk.pwrite(row.to_bytes(8, "big") * 512, 0)
"""


def uri(volume):
    return f"{PROCESSES['gateway-0']['nbd']}/{volume.name}"


def last_row(volume):
    script = "print(int.from_bytes(h.pread(8, 0), 'big'))"
    return int(subprocess.check_output(["/usr/bin/python3", "-m", "nbd", "-u", uri(volume), "-c", script]))


def make_group(name, specs):
    group_type = group_types.create(ADMIN, name, specs)
    group = settled(GROUPS.create(ADMIN, name, "", group_type["id"], [UNLIMITED.id]))
    return group, [create(1, UNLIMITED, group=group) for _ in range(2)]


def take(group):
    return GROUPS.create_group_snapshot(ADMIN, objects.Group.get_by_id(ADMIN, group.id), "test", "")


def snapshots_of(volumes):
    return [len(ballast("snapshot", "list", volume.name)) for volume in volumes]


def assert_one_moment(copy, disks):
    volumes = objects.VolumeList.get_all_by_generic_group(ADMIN, copy.id)
    rows = {it.source_volid or objects.Snapshot.get_by_id(ADMIN, it.snapshot_id).volume_id: it for it in volumes}
    log, table = (last_row(settled(rows[disk.id])) for disk in disks)
    assert table > 0 and log - table in (0, 1), (log, table)


def delete_snapshot(snapshot):
    GROUPS.delete_group_snapshot(ADMIN, snapshot)
    until(lambda: not objects.GroupSnapshot.exists(ADMIN, snapshot.id))


def delete_group(group):
    GROUPS.delete(ADMIN, objects.Group.get_by_id(ADMIN, group.id), delete_volumes=True)
    until(lambda: not objects.Group.exists(ADMIN, group.id))


print("A consistent group's snapshot, and its clone, are each of one moment", file=sys.stderr)
group, disks = make_group("consistent", {"consistent_group_snapshot_enabled": "<is> True"})
database = subprocess.Popen(["/usr/bin/python3", "-c", DATABASE, *map(uri, disks)], stdin=subprocess.PIPE)
until(lambda: last_row(disks[1]) > 0)
for _ in range(3):
    snapshot = settled(take(group))
    for source in ({"group_snapshot_id": snapshot.id}, {"source_group_id": group.id}):
        copy = settled(GROUPS.create_from_src(ADMIN, "copy", **source))
        assert_one_moment(copy, disks)
        delete_group(copy)
    assert snapshots_of(disks) == [1, 1]
    delete_snapshot(snapshot)
    assert snapshots_of(disks) == [0, 0]
database.stdin.close()
assert database.wait() == 0

print("If one of its volumes is missing, no snapshot is taken", file=sys.stderr)
ballast("volume", "delete", disks[1].name, "--yes")
snapshot = take(group)
until(lambda: objects.GroupSnapshot.get_by_id(ADMIN, snapshot.id).status == "error")
assert snapshots_of(disks[:1]) == [0]
snapshot.refresh()
delete_snapshot(snapshot)
delete_group(group)

print("Any other group is left to Cinder", file=sys.stderr)
group, disks = make_group("loose", {})
snapshot = settled(take(group))
assert snapshots_of(disks) == [1, 1]
delete_snapshot(snapshot)
delete_group(group)
assert ballast("volume", "list") == []
os._exit(0)
