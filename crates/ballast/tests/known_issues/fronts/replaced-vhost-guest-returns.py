#!/usr/bin/python3
"""QEMU is handed its vhost socket as a descriptor (`-chardev socket,fd=N`), which a launcher has connected, and the launcher exits.
The guest's gateway is killed, a successor writes the volume through another gateway, and the first gateway is started again.
The old guest must stay shut out. With `control` the launcher stays alive, and all else is the same."""

import socket
import subprocess
import sys
import time

from rig import Cluster, Machine, say, sh, until, verdict

is_control = "control" in sys.argv
c = Cluster(gateways=2)
c.cli("volume create vm --size 64M")
path = c.cli(f"vhost add vm --dir {c.procs['gateway-0']['vhost']}")
disk = socket.socket(socket.AF_UNIX)
launcher = subprocess.Popen(
    [
        sys.executable,
        "-c",
        f"import socket, sys; socket.socket(fileno={disk.fileno()}).connect({path!r}); print(flush=True); sys.stdin.readline()",
    ],
    pass_fds=[disk.fileno()],
    stdin=subprocess.PIPE,
    stdout=subprocess.PIPE,
)
launcher.stdout.readline()
m = Machine("old", f"-chardev socket,id=disk,fd={disk.fileno()} -device vhost-user-blk-pci,chardev=disk", files=[disk.fileno()])
disk.close()
if not is_control:
    launcher.communicate(b"\n")
m.booted()
write = "yes old | dd of=/dev/vda bs=4k count=1 iflag=fullblock oflag=direct status=none"
m.run(write)
m.run(f"while {write}; do sleep 0.2; done &")

c.kill("gateway-0")
successor = c.procs["gateway-1"]["nbd"] + "/vm"
assert until(lambda: not sh(f"qemu-io -f raw {successor} -c 'write -P 0x4e 0 4k'", False)[0], 30), "the successor could not write"
sh(f"qemu-io -f raw {successor} -c 'read -P 0x4e 0 4k'")
say("the successor's write has been acknowledged, and reads back")
c.start("gateway-0")
time.sleep(10)
say(c.log()[-400:].strip())
m.kill()
assert until(lambda: not sh(f"nbdcopy {successor} copy", False)[0], 30), "the volume could not be read"
block = open("copy", "rb").read(4096)
verdict(block != b"N" * 4096, f"the successor wrote {b'N' * 8}, and the block now begins {block[:8]}")
