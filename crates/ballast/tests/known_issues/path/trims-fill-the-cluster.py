#!/usr/bin/python3
"""A volume that has no snapshot any more trims ranges that it never wrote, and that fills the cluster.

With `control` it has never had a snapshot."""

import time

import nbd
from rig import CONTROL, KIB, MIB, Cluster, finish, isolate

CHUNK, SEGMENT, CHUNKS = 4 * MIB, 256 * KIB, 120

c = Cluster(isolate() + "/cluster", size="512M")
c.do("volume", "create", "vm", "other", "--size", "1G")
vm = c.open("vm")
if not CONTROL:
    c.do("snapshot", "create", "vm@backup")
for chunk in range(CHUNKS):
    vm.pwrite(b"v" * 4096, chunk * CHUNK)
if not CONTROL:
    c.do("snapshot", "delete", "vm@backup", "--yes")
time.sleep(5)
assert c.get("snapshot", "list", "vm") == []


def is_refused(request, *arguments):
    try:
        return request(*arguments) is not None
    except nbd.Error as error:
        assert error.errno == "ENOSPC", error
        return True


before = c.get("volume", "usage", "vm")["total"]
unwritten = [at for at in range(0, CHUNKS * CHUNK, SEGMENT) if at % CHUNK]
refused = sum(is_refused(vm.trim, SEGMENT // 2, at) for at in unwritten)
time.sleep(5)
after = c.get("volume", "usage", "vm")["total"]
neighbour = "got ENOSPC" if is_refused(c.write, "other", 0, b"o" * 4096) else "succeeded"
finish(
    after > 2 * before or refused > 0,
    f"{len(unwritten)} trims of unwritten ranges took a volume with no snapshot from {before // MIB} MiB to "
    f"{after // MIB} MiB, and {refused} of them got ENOSPC. Another volume's first write then {neighbour}",
)
