#!/usr/bin/python3
"""A domain reaches its volume by NBD at another machine's address, which a second network namespace plays. It is saved, is booted
afresh and syncs five files,
and then the outdated image is restored.

The hook should refuse the start, or else the restore. With `control`, the domain uses this machine's gateway.
"""

import subprocess
import sys

from rig import CONTROL, DIR, Cluster, call, say, spawn, verdict, words_of
from virt import NBD, hypervisors

FORWARD = """
import socket, sys, threading
def pump(source, sink):
    while data := source.recv(1 << 16):
        sink.sendall(data)
    sink.shutdown(socket.SHUT_WR)
listener = socket.create_server(("", 10809))
print(flush=True)
while True:
    near, far = listener.accept()[0], socket.socket(socket.AF_UNIX)
    far.connect(sys.argv[1])
    [threading.Thread(target=pump, args=it).start() for it in ((near, far), (far, near))]
"""
cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "--size", "64M")
far = spawn("far", "unshare", "--net", sys.executable, "-c", FORWARD, cluster.all["gateway-1"]["nbd_socket"], stdout=subprocess.PIPE)
far.stdout.readline()
made = call(
    "sh",
    "-ec",
    f"""ip link add near type veth peer name far netns {far.pid}; ip address add 192.0.2.1/24 dev near; ip link set near up
    nsenter -t {far.pid} -n sh -ec 'ip address add 192.0.2.2/24 dev far; ip link set far up'""",
)
assert made.returncode == 0, made.stderr
(host,) = hypervisors(cluster, 1)
used = NBD if CONTROL else NBD.replace("transport='unix' socket='/run/ballast/nbd.sock'", "name='192.0.2.2' port='10809'")
if (tried := host.create(used)).returncode:
    assert not CONTROL and "Ballast" in tried.stderr, tried.stderr
    verdict(False, "the start was refused: " + words_of(tried))
host.run("destroy vm1")
host.boot(used).run("/sbin/mke2fs -q -t ext4 -E lazy_itable_init=0 /dev/vda && mount /dev/vda /mnt && echo early >/mnt/early && sync")
say("attachments:", cluster.attachments("vm1"))
host.run(f"save vm1 {DIR}/image")
host.boot(used).run("mount /dev/vda /mnt && for i in 1 2 3 4 5; do echo confirmed >/mnt/synced$i; done; umount /mnt")
host.run("destroy vm1")
restored = host.virsh(f"restore {DIR}/image")
if restored.returncode == 0:
    host.console().run("echo late >/mnt/late && umount /mnt")
    host.run("destroy vm1")
lost = 5 - host.boot(used).attempt("mount /dev/vda /mnt && ls /mnt")[0].count("synced")
verdict(lost > 0, f"the outdated image was {'refused' if restored.returncode else 'restored'}, and {lost} of 5 synced files are gone")
