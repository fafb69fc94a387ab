#!/usr/bin/python3 -B
"""Every node is left with no descriptor to spare, and must go on serving. One is then started on a full file system,
and must wait for room.

control   Neither runs out."""

import os
import resource
import socket
from contextlib import suppress

from rig import CONTROL, DIR, MIB, Cluster, blank_disks, eventually, output_of, read, sleep, verdict


def main():
    own = DIR / "own"
    own.mkdir(), output_of("mount", "-t", "tmpfs", "-o", "size=64M", "own", own)
    (DIR / "0.img").symlink_to(own / "0.img")
    c = Cluster(1, 1, 3, "--monitors", 1, disks=blank_disks(3, 1024 * MIB))
    quiet, image = c.filled("quiet", 8 * MIB)
    limits = resource.prlimit(c.nodes[0].pid, resource.RLIMIT_NOFILE)
    addresses, callers = {it["name"]: it["address"] for it in c.json("status")["nodes"]}, []
    for node in [] if CONTROL else c.nodes:
        resource.prlimit(node.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
        host, port = addresses[node.name].rsplit(":", 1)
        callers += [socket.create_connection((host, int(port))) for _ in range(5)]
    sleep(5)
    if read(quiet, 0, 8 * MIB, 60) != image or not all(map(c.is_alive, c.nodes)):
        return True, "with no descriptors left, a node ended or a read had no answer"
    for node in c.nodes:
        resource.prlimit(node.pid, resource.RLIMIT_NOFILE, limits)

    with suppress(OSError):
        (own / "filler").write_bytes(os.urandom(MIB if CONTROL else 64 * MIB))
    # The first starts may fit in a page that the journal has already.
    for _ in range(3):
        c.kill("node-0")
        c.start("node-0")
        sleep(4)
        if not c.is_alive("node-0"):
            return True, "a node that started on a full file system ended"
    (own / "filler").unlink()
    is_back = eventually(lambda: all(it["state"] == "up" for it in c.json("status")["nodes"]), 90)
    return not is_back, "the node came back" if is_back else "the node did not come back"


verdict(*main())
