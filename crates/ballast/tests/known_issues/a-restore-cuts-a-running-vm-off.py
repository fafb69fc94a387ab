"""k-81: a VM is attached, over 2,048 listed changes follow, and the monitors are restored though nobody has asked for a backup."""

import shutil
from pathlib import Path

from rig import Cluster, block, connect, patiently, until, verdict

cluster = Cluster()
cluster.run("volume", "create", "vm", "--size", "1M")
export = cluster.json("volume", "attach", "vm", "--holder", "one")["export"]
disk = connect(cluster.unix(export))
disk.pwrite(block("mine"), 0)
disk.shutdown()
for number in range(34):
    cluster.run("volume", "create", f"other-{number}", "--size", "1M", "--count", 64)


def latest():
    return max(Path(cluster.monitors[2].state).glob("backup-*[0-9]"), default=None)


# A backup holds the names as they are. The nodes remember all that has followed this one.
if not until(lambda: latest() and b"other-24-" in latest().read_bytes(), 60):
    verdict(True, "the monitor has made no recent backup")
shutil.copy(latest(), "backup")
cluster.restore("backup").check_returncode()
cluster.start(*cluster.all)
assert patiently(lambda: cluster.read(export), 60)[:4096] == block("mine")
verdict(False, "the VM has its disk after a restore from the monitor's own backup")
