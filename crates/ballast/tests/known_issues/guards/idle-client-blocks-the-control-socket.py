#!/usr/bin/python3
"""guards-12. Four connections to a gateway's control socket say nothing. libvirt's hook should still be able to start a domain on
another volume.

With `control` they are closed first.
"""

import socket

from rig import BALLAST, CONTROL, DIR, Cluster, call, now, verdict, words_of

cluster = Cluster()
cluster.run("volume", "create", "vm1", "--size", "16M")
directory = DIR / "gateway-0/vhost"
idle = [socket.socket(socket.AF_UNIX) for _ in range(4)]
for link in idle:
    link.connect(str(directory / "control"))
    if CONTROL:
        link.close()
xml = (
    f"<domain type='qemu'><name>vm1</name><uuid>00000000-0000-4000-8000-000000000001</uuid><devices><disk type='network' device='disk'>"
    f"<driver name='qemu' type='raw' error_policy='stop'/><source protocol='nbd' name='vm1'><host transport='unix' "
    f"socket='{DIR}/gateway-0/nbd.sock'/>"
    f"</source><target dev='vda' bus='virtio'/></disk></devices></domain>"
)
began = now()
prepared = call(BALLAST, "vhost", "hook", "--dir", directory, "--", "vm1", "prepare", "begin", "-", given=xml)
took = now() - began
verdict(
    prepared.returncode or took > 10,
    f"the hook's `prepare` took {took:.1f} s, and {'failed: ' + words_of(prepared) if prepared.returncode else 'succeeded'}",
)
