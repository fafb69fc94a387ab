#!/usr/bin/python3
"""A gateway runs in a container, and its domain uses NBD, as libvirt.md says for that case. systemd-nspawn and LXC mount a new boot id over
/proc/sys/kernel/random/boot_id at each start of a container, and so does this script.

The container dies, and the domain is started elsewhere and writes. Then the container starts again. The replaced VM should never write.
With `control`, the container sees the machine's own boot id, as under Docker.
"""

import signal
from pathlib import Path

from rig import CONTROL, DIR, Cluster, peek, sleep, verdict
from virt import NBD, hypervisors, write

cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "--size", "64M")
gateway, plain = cluster.all["gateway-0"], cluster.all["gateway-0"]["argv"]


def start_container(name):
    (DIR / name).write_text(Path("/proc/sys/kernel/random/" + ("boot_id" if CONTROL else "uuid")).read_text())
    gateway["argv"] = [
        "unshare",
        "--mount",
        "sh",
        "-ec",
        f'mount --bind {DIR / name} /proc/sys/kernel/random/boot_id; exec "$@"',
        "sh",
        *plain,
    ]
    cluster.start("gateway-0")
    sleep(2)


cluster.stop("gateway-0", signal.SIGTERM)
start_container("first")
here, there = hypervisors(cluster, 2)
old = here.boot(NBD)
old.run(write("one"))
cluster.stop("gateway-0")
there.boot(NBD).run(write("new"))
there.run("destroy vm1")
start_container("second")
wrote = old.attempt(write("old"), 2)
for _ in range(3):
    here.virsh("resume vm1")
    wrote = wrote or old.status(2)
here.run("destroy vm1")
found = peek(cluster.uri("vm1", 1))
verdict(found != "new", f"the replaced VM's write {'ended' if wrote else 'never ended'}, and its successor's block holds {found!r}")
