#!/usr/bin/python3
"""Two QEMUs share a volume, and both have written. One's gateway is reloaded, and it then zeroes the disk's start, as mkfs may.

That is not its first write, so it and the next should succeed. With `control`, there is no reload.
"""

import signal

from qemu import Qemu
from rig import CONTROL, DIR, Cluster, connect, sleep, verdict

cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "--size", "64M", "--shared")
guests = [Qemu(f"guest{it}", "-drive", f"if=none,id=disk,format=raw,file={cluster.unix('vm1', it)}") for it in (0, 1)]


def write(guest, words):
    guest.ask("human-monitor-command", command_line=f'qemu-io disk "write {words}"')


[write(it, "-P 1 0 4k") for it in guests]
if not CONTROL:
    cluster.send("gateway-0", signal.SIGUSR2), sleep(4)
write(guests[0], "-z 0 32M"), write(guests[0], "-P 2 0 4k")
found = connect(cluster.unix("vm1")).pread(1, 0)[0]
guests[0].ask("quit"), guests[0].process.wait()
failures = [it for it in (DIR / "guest0.log").read_text().splitlines() if "failed" in it]
verdict(found != 2, f"the block holds {found}, and QEMU reported {failures}")
