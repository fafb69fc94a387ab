#!/usr/bin/python3
"""A vhost disk is unplugged with `device_del`, and plugged in again with `device_add` on the same chardev, which has no `reconnect`.
The guest must be able to read it. With `control` the chardev is replaced too."""

import sys

from rig import Cluster, Machine, verdict

c = Cluster()
c.cli("volume create vm --size 64M")
path = c.cli(f"vhost add vm --dir {c.procs['gateway-0']['vhost']}")
m = Machine("vm", f"-chardev socket,id=socket,path={path} -device vhost-user-blk-pci,chardev=socket,id=disk").booted()
read = "dd if=/dev/vda of=/dev/null bs=4k count=1 iflag=direct status=none"
m.run(read)
assert m.qmp("device_del", id="disk") == {}
m.run("while [ -e /dev/vda ]; do sleep 0.1; done; sleep 2")
if "control" in sys.argv:
    assert m.qmp("chardev-remove", id="socket") == {}
    address = {"type": "unix", "data": {"path": path}}
    assert m.qmp("chardev-add", id="socket", backend={"type": "socket", "data": {"addr": address, "server": False}}) == {}
assert m.qmp("device_add", driver="vhost-user-blk-pci", chardev="socket", id="disk") == {}
status, _ = m.attempt(f"until [ -e /dev/vda ]; do sleep 0.1; done; {read}", 40)
warnings = [it.split(": ", 1)[1] for it in c.log().splitlines() if "WARN" in it]
verdict(status != 0, f"the guest {'read its disk' if status == 0 else 'could not read its disk in 40 s'}; the gateway warned {warnings}")
