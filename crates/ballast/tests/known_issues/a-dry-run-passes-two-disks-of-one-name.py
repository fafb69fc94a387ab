#!/usr/bin/python3
"""mends19-3. Two disks in different folders have one file name, so the second cannot join. A dry run should say so. With `control` the
names differ."""

import subprocess
import sys
from pathlib import Path

from rig import BALLAST, Cluster, verdict

token = Cluster().run("token", "node", "--uses", 2).strip()
words = [BALLAST, "join", token, "--config-dir", "etc", "--host", "h", "--address", "127.77.1.1", "--sparse"]
for disk in map(Path, ["one/disk", "two/other" if "control" in sys.argv else "two/disk"]):
    disk.parent.mkdir()
    with disk.open("w") as file:
        file.truncate(256 << 20)
    words += ["--disk", disk]
dry, real = (subprocess.run(words + more, capture_output=True).returncode for more in (["--dry-run"], []))
verdict(dry != real, f"the dry run exits {dry}, and the join exits {real}")
