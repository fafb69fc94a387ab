#!/usr/bin/python3
"""A hypervisor's gateway is paused while a domain is started there, so the start fails. The gateway then goes on.

The domain runs nowhere, so its volume should be free. And an image of it that was refused before, since the volume has changed, should be
refused still. With `control`, the gateway is paused for as long, but nothing is started meanwhile.
"""

import signal

from rig import CONTROL, DIR, Cluster, Later, say, sleep, until, verdict, words_of
from virt import NBD, hypervisors

cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "--size", "64M")
here, there = hypervisors(cluster, 2)
guest = here.boot(NBD)
guest.run("/sbin/mke2fs -q -t ext4 -E lazy_itable_init=0 /dev/vda && mount /dev/vda /mnt && echo early >/mnt/early && sync")
here.run(f"save vm1 {DIR}/image")
there.boot(NBD).run("mount /dev/vda /mnt && for i in 1 2 3 4 5; do echo confirmed >/mnt/synced$i; done; umount /mnt")
there.run("destroy vm1")
refused = here.virsh(f"restore {DIR}/image")
assert refused.returncode != 0
say("the old image is refused, as it should be:", words_of(refused)[-130:])

cluster.send("gateway-0", signal.SIGSTOP)
starting = None if CONTROL else Later(lambda: here.create(NBD))
sleep(35)
cluster.send("gateway-0", signal.SIGCONT)
if starting:
    started = starting.wait()
    say("the start under the paused gateway:", started.returncode, words_of(started)[-160:])
    if started.returncode == 0:
        here.run("destroy vm1")
assert here.run("list --name") == ""
sleep(3)
until(lambda: not cluster.attachments("vm1"), 30, 1)
left = cluster.attachments("vm1")
say("no domain runs, and the volume's attachments are", left)
elsewhere = there.create(NBD)
say("a start on the other hypervisor:", elsewhere.returncode, words_of(elsewhere)[-130:])
if elsewhere.returncode == 0:
    there.run("destroy vm1")
restored = here.virsh(f"restore {DIR}/image")
say("the old image again:", restored.returncode, words_of(restored)[-130:])
if restored.returncode == 0:
    here.console().run("echo late >/mnt/late && umount /mnt")
    here.run("destroy vm1")
found = here.boot(NBD).run("mount /dev/vda /mnt && echo $(ls /mnt)").splitlines()[-1]
lost = 5 - found.count("synced")
verdict(
    bool(left) or lost > 0,
    f"{len(left)} attachment outlived the failed start, the other hypervisor was {'refused' if elsewhere.returncode else 'served'}, "
    f"the outdated image was {'refused' if restored.returncode else 'restored'}, and {lost} of 5 synced files are gone",
)
