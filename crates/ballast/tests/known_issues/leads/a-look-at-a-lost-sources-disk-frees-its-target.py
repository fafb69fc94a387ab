#!/usr/bin/python3
"""A migration between two attachments has failed with both sides running. The source has written since, and a stale write waits at the
target. The source's gateway restarts, and before the source has reconnected, `qemu-img info` looks at the source's disk.
With `crash`, the source's process is killed instead, and the gateway stays up.

The source should keep its volume and its data. With `control`, nobody looks.
"""

import signal
import sys

from qemu import Qemu
from rig import CONTROL, Cluster, Later, block, call, connect, patiently, peek, sleep, verdict

cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "--size", "64M")
own = cluster.unix(cluster.run("volume", "attach", "vm1", "--holder", "source"))
source = Qemu("source", "-drive", f"if=none,id=disk,format=raw,file={own}")
other = cluster.unix(cluster.run("volume", "attach", "vm1", "--holder", "target", "--migrating"), 1)
target = connect(other)
source.ask("human-monitor-command", command_line='qemu-io disk "write -P 78 0 4k"')
assert peek(other) == "N" * 4096
stale = Later(lambda: target.pwrite(block("stale"), 0) or "taken")
assert stale.wait(2) is None
if "crash" in sys.argv:
    source.process.kill()
else:
    cluster.stop("gateway-0", number=signal.SIGTERM)
    cluster.start("gateway-0")
assert stale.wait(5) is None, stale.result
if not CONTROL:
    patiently(lambda: call("qemu-img", "info", own).check_returncode())
outcome = stale.wait(6) or "held"
sleep(0.5)
attached = cluster.attachments("vm1")
found = patiently(lambda: peek(other if outcome == "taken" else own))[:5]
verdict(found != "NNNNN", f"the target's write was {outcome}, the source's block holds {found!r}, attached: {attached}")
