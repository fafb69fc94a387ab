#!/usr/bin/python3
"""A node is away while a deleted snapshot is merged, and misses no tenant's write. The other two then lose their
checksum pages. The returning node has the current bytes in the upper layer, and its catch-up frees them.
`accept-old` then supplies the deleted snapshot's bytes, or zeroes. With the argument `rot`, one block's bytes rot
on those two instead, and it is lost for good. The control keeps the snapshot."""

import mmap
import os
import sys
import time

from rig import IS_CONTROL, KIB, MIB, Cluster, differing, finish, isolate, within

PAGES = range(43270144, 43 * MIB)  # The checksum pages and their twins, on a disk of 256 MiB.
isolate()
c = Cluster(size="256M")
assert c.status()["nodes"][0]["capacity_bytes"] == 815 * 256 * KIB, "the disk's layout has changed"
old, new = os.urandom(256 * KIB), os.urandom(512 * KIB)
c.do("volume", "create", "db", "--size", "4M")
c.write("db", 0, old)
c.do("snapshot", "create", "db@monday")
c.write("db", 0, new)
time.sleep(2)
c.kill("node-2")
if not IS_CONTROL:
    c.do("snapshot", "delete", "db@monday", "--yes")
time.sleep(6)  # The layers are merged, and an idle node puts its checksums in their pages.
c.kill("node-0", "node-1")
for name in ("node-0", "node-1"):
    with open(c.all[name]["disk"], "r+b") as disk, mmap.mmap(disk.fileno(), 0) as mapped:
        if "rot" in sys.argv:
            while (at := mapped.find(new[:64])) >= 0:
                mapped[at : at + 64] = bytes(64)
        else:
            mapped[PAGES.start : PAGES.stop] = b"\xa5" * len(PAGES)
c.start(*c.names("node"))
assert c.until(lambda it: not it["groups"]["stalled"] and all(node["state"] == "up" for node in it["nodes"]))
time.sleep(3)
guest = c.open("db")


def read():
    return bytes(guest.pread(len(new), 0))


if within(60, read) == new:
    finish(False, "the blocks were mended from the node that had been away")
accepted = c.run("volume", "accept-old", "db", 0, "--length", "512K", "--yes")
print(f"the read failed; accept-old said: {(accepted.stdout + accepted.stderr).strip()}")
got = within(30, read)
if not isinstance(got, bytes):
    finish(True, f"the blocks stay lost, though a node that missed no write had them: {got}")
wrong, zeroes = differing(got, new)
finish(
    wrong,
    f"node-2 missed no write, yet after accept-old {wrong} of 128 blocks are wrong: {zeroes} are zeroes, and "
    f"{64 - differing(got, old)[0]} are the deleted snapshot's",
)
