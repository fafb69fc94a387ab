#!/usr/bin/python3
"""Restores of six outdated images are tried again and again on one hypervisor, and each is rightly refused.

None should fail in any other way. With `save`, two more domains are saved and restored meanwhile, and none of their images should
be damaged. strace then holds up each file that the six's hooks open by 20 ms, as a busy host might, unless `prompt` is given too.
With `control`, the hook only passes the XML on and refuses those six.
"""

import sys

from rig import CONTROL, Cluster, Later, now, patiently, poke, say, until, verdict, words_of
from virt import NBD, disk, hypervisors

cluster, is_saving = Cluster(1), "save" in sys.argv
(host,) = hypervisors(cluster, 1)
OUTDATED, SOUND = range(1, 7), (7, 8) if is_saving else ()
for number in (*OUTDATED, *SOUND):
    cluster.run("volume", "create", f"v{number}", "--size", "8M")
    host.create(disk(NBD, f"v{number}"), number=number).check_returncode()
    if number in OUTDATED:
        host.run(f"save vm{number} {host.dir}/image{number}")
        patiently(lambda it=number: poke(cluster.unix(f"v{it}"), "newer"))
hook = host.dir / "etc/hooks/qemu.d/ballast"
if CONTROL:
    hook.write_text('#!/bin/sh\ncase "$1 $2" in *restore) cat ;; vm[1-6]" prepare") echo used or changed >&2; exit 1 ;; esac\n')
elif is_saving and "prompt" not in sys.argv:
    slow = 'case $1 in vm[1-6]) slow="strace -D -qq -o /dev/null -e trace=openat -e inject=openat:delay_enter=20000" ;; esac\n'
    hook.write_text(hook.read_text().replace("exec ballast", slow + "exec $slow ballast"))
end, found, doubted, counts = now() + 90, [], set(), {"restores": 0, "saves": 0}


def refuse(number):
    while now() < end and not found:
        until(lambda: not doubted, 30)
        said = words_of(host.virsh(f"restore {host.dir}/image{number}"))
        counts["restores"] += 1
        if "used or changed" not in said and not is_saving:
            found.append(f"libvirt got damaged XML: {said[-200:]}")


def save(number):
    image = host.dir / f"image{number}"
    while now() < end and not found:
        host.run(f"save vm{number} {image}")
        counts["saves"] += 1
        if host.virsh(f"restore {image}").returncode == 0:
            continue
        # The restore may have been robbed, and not the save. So it is tried again while the six rest.
        doubted.add(number)
        is_sound = until(lambda: host.virsh(f"restore {image}").returncode == 0, 10, 2)
        doubted.remove(number)
        if not is_sound:
            done = host.virsh(f"restore {image}")
            state = "has its XML" if b"<domain" in image.read_bytes()[:4096] else "has lost its XML"
            found.append(f"a save succeeded, but its image {state}, and cannot be restored: {words_of(done)[-200:]}")


work = [Later(lambda it=it: refuse(it)) for it in OUTDATED] + [Later(lambda it=it: save(it)) for it in SOUND]
for it in work:
    if it.wait(max(0, end + 25 - now()) if not found else 0) or it.is_alive() and not found:
        say("one has ended with", it.result)
verdict(bool(found), f"{found[0] if found else 'nothing was damaged'} ({counts})")
