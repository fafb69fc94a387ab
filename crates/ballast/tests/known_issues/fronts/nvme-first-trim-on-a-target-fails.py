#!/usr/bin/python3
"""A Linux host without multipath is the target of a migration, and its first write is a trim. That must wait until the source is
detached, 60 s later, and then succeed. With `control` the host has multipath. Its timeout is 3 s, so that the run is short."""

import subprocess
import sys
import time

from rig import HOST, NETWORK, Cluster, Machine, verdict

is_control = "control" in sys.argv
c = Cluster(gateways=2)
c.cli("volume create vm --size 64M")
name = c.cli("volume attach vm --holder vm@source")
source = subprocess.Popen(
    ["qemu-io", "-f", "raw", f"{c.procs['gateway-1']['nbd']}/{name}"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
)
source.stdin.write(b"write 0 1M\n")
source.stdout.readline()
name = c.cli(f"volume attach vm --holder {HOST} --migrating")
m = Machine("target", NETWORK, line=f"nvme_core.multipath={'Y' if is_control else 'N'} nvme_core.io_timeout=3").booted()
m.run(c.nvme(name))
began, mark = time.time(), len(m.said)
m.send("blkdiscard -o 0 -l 65536 /dev/nvme0n1")
status = m.wait(60)
waited = time.time() - began
c.cli("volume detach vm --holder vm@source")
status = m.wait(60) if status is None else status
verdict(
    status != 0,
    f"the trim succeeded after waiting {waited:.0f} s"
    if status == 0
    else f"the trim failed after {waited:.0f} s, while the source was still attached: {m.said[mark:][-1:]}",
)
