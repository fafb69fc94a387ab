#!/usr/bin/python3
"""Two QEMUs with different UUIDs open one private volume, as if it had been plugged into both. Only the first should write it.

With `tcp`, they connect over loopback. With `container`, the gateway has a PID namespace of its own.
It cannot tell them apart then, so neither should write. With `trusting` it has `trust-bare-names`, which gives that up.
"""

import signal
import sys
from pathlib import Path

from qemu import Qemu
from rig import BALLAST, Cluster, connect, patiently, peek, spawn, verdict

cluster = Cluster(1)
cluster.run("volume", "create", "vm1", "--size", "64M")
uri = cluster.uri("vm1") if "tcp" in sys.argv else cluster.unix("vm1")
if "container" in sys.argv:
    cluster.stop("gateway-0", number=signal.SIGTERM)
    config = Path(cluster.config("gateway-0"))
    config.write_text("trust-bare-names = true\n" * ("trusting" in sys.argv) + config.read_text().replace("trust-loopback = true", ""))
    spawn("gateway", "unshare", "--pid", "--mount-proc", "--kill-child", BALLAST, "daemon", "gateway", config)
    patiently(lambda: peek(uri))
drive = f"if=none,id=disk,format=raw,file={uri},auto-read-only=on"
for number in (1, 2):
    guest = Qemu(f"vm{number}", "-uuid", f"00000000-0000-4000-8000-{number:012}", "-drive", drive)
    guest.ask("human-monitor-command", command_line=f'qemu-io disk "write -P {number} 0 4k"')
found = connect(uri).pread(1, 0)[0]
writers = 0 if "container" in sys.argv and "trusting" not in sys.argv else 1
verdict(found != writers, f"the block holds {['no', 'the first', 'the second'][found]} domain's bytes")
