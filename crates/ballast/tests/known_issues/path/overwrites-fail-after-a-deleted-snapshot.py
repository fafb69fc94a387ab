#!/usr/bin/python3
"""The cluster fills while a volume has a snapshot. That is deleted, and overwrites and trims still get ENOSPC.

With `control` the volume has never had a snapshot."""

import time

import nbd
from rig import CONTROL, KIB, MIB, Cluster, finish, isolate

CHUNK, CHUNKS = 4 * MIB, 20

c = Cluster(isolate() + "/cluster", size="256M")
c.do("volume", "create", "vm", "other", "--size", "1G")
vm, other = c.open("vm"), c.open("other")
starts = range(0, CHUNKS * CHUNK, CHUNK)


def is_refused(request, *arguments):
    try:
        return request(*arguments) is not None
    except nbd.Error as error:
        assert error.errno == "ENOSPC", error
        return True


for start in starts:
    vm.pwrite(b"1" * MIB, start)
    vm.zero(MIB, start + MIB, nbd.CMD_FLAG_NO_HOLE)
if not CONTROL:
    c.do("snapshot", "create", "vm@backup")
for start in starts:
    vm.pwrite(b"2" * 4096, start + 3 * MIB)
filled = 0
for _ in range(3):
    while not is_refused(other.pwrite, b"o" * 4096, filled):
        filled += 256 * KIB
    time.sleep(1.5)
if not CONTROL:
    c.do("snapshot", "delete", "vm@backup", "--yes")
time.sleep(20)
assert c.get("snapshot", "list", "vm") == []
overwrites = sum(is_refused(vm.pwrite, b"3" * 4096, start) for start in starts)
kept = sum(is_refused(vm.pwrite, b"3" * 4096, start + MIB) for start in starts)
trims = sum(is_refused(vm.trim, 64 * KIB, start + 512 * KIB) for start in starts)
finish(
    overwrites + kept + trims > 0,
    f"in a full cluster, a volume with no snapshot got ENOSPC for {overwrites} of {CHUNKS} overwrites, {kept} of "
    f"{CHUNKS} writes to space that NO_HOLE had kept, and {trims} of {CHUNKS} trims",
)
