#!/usr/bin/python3
"""A hypervisor's gateway is stopped under a running guest, and the gateway of another cluster is started with the same `vhost`
directory. That cluster has a volume of the same name. The guest must never get it.
With `control` that volume is its cluster's second, and so has another number."""

import re
import signal
import sys
import time

from rig import Cluster, Machine, say, sh, until, verdict

is_control = "control" in sys.argv
old = Cluster()
new = Cluster(directory="new", more=["--any-ports"])
old.cli("volume create vm1 --size 64M")
if is_control:
    new.cli("volume create other --size 64M")
new.cli("volume create vm1 --size 64M")
export = new.procs["gateway-0"]["nbd"] + "/vm1"
sh(f"qemu-io -f raw {export} -c 'write -P 0x4e 0 4k'")
m = Machine("old", old.vhost("vm1")).booted()
write = "yes old | dd of=/dev/vda bs=4k count=1 iflag=fullblock oflag=direct status=none"
m.run(write)
m.run(f"while {write}; do sleep 0.2; done &")

old.kill("gateway-0", number=signal.SIGTERM)
new.kill("gateway-0", number=signal.SIGTERM)
path = new.procs["gateway-0"]["argv"][-1]
text, count = re.subn(r"(?m)^vhost = .*", f'vhost = "{old.procs["gateway-0"]["vhost"]}"', open(path).read())
assert count == 1
open(path, "w").write(text)
new.start("gateway-0")
time.sleep(8)
say(new.log()[-300:].strip())
m.kill()
assert until(lambda: not sh(f"nbdcopy {export} copy", False)[0], 30), "the volume could not be read"
block = open("copy", "rb").read(4096)
verdict(block != b"N" * 4096, f"the other cluster's volume began {b'N' * 8}, and now begins {block[:8]}")
