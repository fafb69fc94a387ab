"""A Linux NVMe host without multipath queues more than its volume's limit serves in six timeouts, and writes fail."""

from nvme_host import NvmeHost
from rig import Cluster, verdict

WRITERS = 48
WRITE = "dd if=/dev/zero of=/dev/nvme0n1 bs=1M seek=$job count=1 oflag=direct status=none"

cluster = Cluster("--nodes", 3)
# Each timeout is 3 s, and not the usual 30.
run = NvmeHost(cluster, "nvme_core.io_timeout=3").run
cluster.run("volume", "limit", "disk", "--bandwidth", "1M")
run(f"trap '' PIPE; : >/statuses; for job in $(seq {WRITERS}); do ({WRITE}; echo $? >>/statuses) &>/dev/null & done; wait")
failed = sum(word != "0" for word in run("cat /statuses").split())
verdict(failed, f"{failed} of {WRITERS} writes had an error")
