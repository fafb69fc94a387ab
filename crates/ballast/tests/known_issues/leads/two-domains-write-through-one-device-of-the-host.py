#!/usr/bin/python3
"""A host has one connection to a private volume's attachment, and its device is plugged into two running QEMUs with different UUIDs.
Only the first should write it. A third QEMU stands in for the host's kernel, and no hook runs, as with `virsh attach-device`.

With `control`, the volume itself is plugged into both.
"""

from qemu import Qemu
from rig import CONTROL, DIR, Cluster, connect, verdict

cluster = Cluster(1)
cluster.run("volume", "create", "vm1", "--size", "8M")
device = export = cluster.unix("vm1" if CONTROL else cluster.run("volume", "attach", "vm1", "--holder", "host"))
if not CONTROL:
    host = Qemu("host", "-drive", f"if=none,id=device,format=raw,file={export}")
    host.ask("nbd-server-start", addr={"type": "unix", "data": {"path": str(DIR / "device")}})
    host.ask("nbd-server-add", device="device", writable=True)
    device = f"nbd+unix:///device?socket={DIR}/device"
for number in (1, 2):
    guest = Qemu(f"vm{number}", "-uuid", f"00000000-0000-4000-8000-{number:012}")
    guest.ask("human-monitor-command", command_line=f"drive_add 0 if=none,id=disk,format=raw,file={device}")
    guest.ask("human-monitor-command", command_line=f'qemu-io disk "write -P {number} 0 4k"')
found = connect(device).pread(1, 0)[0]
verdict(found != 1, f"the block holds {['no', 'the first', 'the second'][found]} domain's bytes")
