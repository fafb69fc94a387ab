#!/usr/bin/python3
"""A domain is saved, restored, syncs five files, and is saved again. Then the first image is copied with plain `cp`, and the copy is
restored.
With `clock` nothing is copied. The second run is on a hypervisor whose clock is ten minutes slow, which is played by dating its pid
file as that clock would.

The hook should refuse the older image. With `control`, it is copied with `cp -p`, and the clocks agree.
"""

import os
import sys

from rig import CONTROL, DIR, Cluster, call, say, verdict, words_of
from virt import NBD, hypervisors

is_clock = "clock" in sys.argv
cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "--size", "64M")
hosts = hypervisors(cluster, 1 + is_clock)
first, host = hosts[0], hosts[-1]
first.boot(NBD).run("/sbin/mke2fs -q -t ext4 -E lazy_itable_init=0 /dev/vda && mount /dev/vda /mnt && echo early >/mnt/early && sync")
first.run(f"save vm1 {DIR}/older")
host.run(f"restore {DIR}/older --xml {host.xml(NBD)}")
if is_clock and not CONTROL:
    pid_file = host.dir / "libvirt/qemu/run/vm1.pid"
    os.utime(pid_file, (pid_file.stat().st_mtime - 600,) * 2)
host.console().run("for i in 1 2 3 4 5; do echo confirmed >/mnt/synced$i; done; sync")
host.run(f"save vm1 {DIR}/latest")
if not is_clock:
    call("cp", *["-p"] * CONTROL, "older", "copy").check_returncode()
restored = host.virsh(f"restore {DIR}/{'older' if is_clock else 'copy'} --xml {host.xml(NBD)}")
say("virsh restore:", restored.returncode, words_of(restored).rpartition("error: ")[2])
if restored.returncode == 0:
    host.console().run("echo late >/mnt/late && umount /mnt")
    host.run("destroy vm1")
lost = 5 - host.boot(NBD).attempt("mount /dev/vda /mnt && ls /mnt")[0].count("synced")
verdict(lost > 0, f"the older image was {'refused' if restored.returncode else 'restored'}, and {lost} of 5 synced files are gone")
