#!/usr/bin/python3
"""`volume import --raw` is given a disk inside a tar archive of the oldest format.

It should be refused, or the volume should read as the disk. With `control`, the archive has GNU's format.
"""

import os
from pathlib import Path

from rig import CONTROL, Cluster, call, connect, patiently, verdict, words_of

cluster = Cluster(1)
Path("disk.raw").write_bytes(data := os.urandom(1 << 20))
call("tar", "--format", "gnu" if CONTROL else "v7", "-cf", "disk.tar", "disk.raw").check_returncode()
imported = cluster.attempt("volume", "import", "--raw", "disk.tar", "vm1")
if imported.returncode:
    assert "Usage" not in imported.stderr and "cannot read" not in imported.stderr and "No such" not in imported.stderr, imported.stderr
    verdict(False, "it was refused: " + words_of(imported))
found = bytes(patiently(lambda: connect(cluster.uri("vm1"))).pread(1 << 20, 0))
verdict(found != data, f"it said {words_of(imported)!r}, and the volume begins with {found[:10]}")
