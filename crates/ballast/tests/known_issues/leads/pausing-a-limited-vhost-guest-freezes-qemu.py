#!/usr/bin/python3
"""A guest on vhost-user-blk has 60 writes queued behind a limit of one request a second. Its QEMU is told to pause it.

QEMU should answer within ten seconds. With `control`, the volume has no limit.
"""

import socket

from machine import boot
from rig import CONTROL, Cluster, now, verdict

cluster = Cluster(1)
cluster.run("volume", "create", "vm1", "--size", "64M")
path = cluster.run("vhost", "add", "vm1", "--dir", cluster.all["gateway-0"]["vhost"])
guest = boot(f"-chardev socket,id=disk,path={path},reconnect=1 -device vhost-user-blk-pci,chardev=disk -qmp unix:qmp,server=on,wait=off")[1]
CONTROL or cluster.run("volume", "limit", "vm1", "--iops", "1")
guest.run("for i in $(seq 60); do (dd if=/dev/urandom of=/dev/vda bs=4k count=1 seek=${i}00 oflag=direct status=none &); done; sleep 1")
link = socket.socket(socket.AF_UNIX)
link.connect("qmp"), link.sendall(b'{"execute": "qmp_capabilities"} {"execute": "stop", "id": "pause"}')
began = now()
assert any('"pause"' in it for it in link.makefile())
verdict(now() - began > 10, f"QEMU took {now() - began:.0f} s to pause its guest")
