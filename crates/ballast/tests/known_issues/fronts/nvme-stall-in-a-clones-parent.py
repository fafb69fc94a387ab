#!/usr/bin/python3
"""A Linux host without multipath reads 12 KiB of a clone. The clone has its own first and last block there, and the
middle one is its parent's, whose group is stalled for 60 s. The read must wait, and then give the right bytes.
With `control` the clone has written nothing there. The host's timeout is 3 s, so that the run is short."""

import hashlib
import re
import signal
import sys
import time

from rig import HOST, NETWORK, Cluster, Machine, sh, verdict

is_control = "control" in sys.argv
c = Cluster(nodes=6, disk="256M")
nbd = c.procs["gateway-0"]["nbd"]
c.cli("volume create image --size 256M")


def members(volume, offset):
    return set(re.findall(r"node-\d+", c.cli(f"volume locate {volume} {offset} --json")))


sh(f"qemu-io -f raw {nbd}/image " + " ".join(f"-c 'write -P 0x61 {4 * it}M 12k'" for it in range(64)))
c.cli("snapshot create image@golden")
c.cli("volume clone image@golden vm")
offset, stalled = next(
    (at, parent) for at in range(0, 256 << 20, 4 << 20) if len((parent := members("image", at)) & members("vm", at)) <= 1
)
expected = b"a" * 12288
if not is_control:
    sh(f"qemu-io -f raw {nbd}/vm -c 'write -P 0x62 {offset} 4k' -c 'write -P 0x62 {offset + 8192} 4k'")
    expected = b"b" * 4096 + b"a" * 4096 + b"b" * 4096
m = Machine("host", NETWORK, line="nvme_core.multipath=N nvme_core.io_timeout=3").booted()
m.run(c.nvme(c.cli(f"volume attach vm --holder {HOST}")))
time.sleep(2)
c.restart("gateway-0")  # So that the gateway has nothing of the parent in its cache.
m.run("dd if=/dev/nvme0n1 of=/dev/null bs=4k count=1 skip=100 iflag=direct")
c.signal(signal.SIGSTOP, *stalled)
began, mark = time.time(), len(m.said)
m.send(f"dd if=/dev/nvme0n1 of=/got bs=12k count=1 skip={offset} iflag=direct,skip_bytes && md5sum /got")
status = m.wait(60)
waited = time.time() - began
c.signal(signal.SIGCONT, *stalled)
status = m.wait(60) if status is None else status
said = [it for it in m.said[mark:] if "error" in it or "/got" in it]
is_right = status == 0 and hashlib.md5(expected).hexdigest() in " ".join(said)
verdict(
    not is_right,
    f"the read {'waited out the stall, and was right' if is_right else f'failed after {waited:.0f} s of the stall'}; {said[-1:]}",
)
