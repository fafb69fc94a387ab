"""tools4-3: `join` without `--force` formats a disk that holds a file system at 1 MiB, and has lost its partition table.

With `control` the disk still has a partition table's signature, and is refused.
"""

import subprocess
import sys

from rig import Cluster, verdict

cluster = Cluster(1, 1, 3, "--faults")
with open("old.img", "wb") as disk:
    disk.truncate(256 << 20)
    if "control" in sys.argv:
        disk.seek(510)
        disk.write(b"\x55\xaa")
subprocess.check_call(["/usr/sbin/mkfs.ext4", "-qF", "-E", f"offset={1 << 20}", "old.img", "200M"])
token = cluster.run("token", "node").split()[0]
join = cluster.attempt("join", token, "--disk", "old.img", "--sparse", "--name", "new", "--config-dir", "etc")
verdict(join.returncode == 0, f"join said {(join.stdout or join.stderr).strip()!r}")
