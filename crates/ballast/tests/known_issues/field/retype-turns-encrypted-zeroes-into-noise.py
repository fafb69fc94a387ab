#!/usr/bin/python3
"""A closed volume is retyped from one encrypted type to another with a longer key, so Cinder copies it from one LUKS mapping to the other.
With `control` the backend does not tell Cinder that it may skip zeroes.

A Linux guest has the block devices. It runs the `dd` that Cinder composes, and stands in for os-brick with `nvme` and `cryptsetup`.
Its mappings cover only the first 32 MiB, since emulation is slow. Run scripts/install-test-tools first."""

import os
import re
import shlex
import socket
import subprocess
from unittest import mock

from openstack import ADMIN, API, REPOSITORY, attach, cluster, connector, create, detach, make_type, settled
from rig import CONTROL, sh, undecided, until, verdict

from cinder.db import api as db
from cinder.volume import volume_utils

GUEST, NQN = f"{REPOSITORY}/target/guest", connector(0)["nqn"]
sh(f"""set -e; cp -r {GUEST}/root .; install {REPOSITORY}/crates/ballast/tests/guests/init.sh root/init; cp /bin/dd root/sbin/dd
       cd root; find . | bin/busybox cpio -o -H newc >../initrd""")
subprocess.Popen(
    f"QEMU_MODULE_DIR={GUEST}/qemu exec {GUEST}/qemu/qemu-system-x86_64 -L {GUEST}/qemu -nodefaults -display none -accel tcg -smp "
    f"2 -m 512M "
    f"-kernel {GUEST}/kernel -initrd initrd -append 'console=ttyS0 quiet no_timer_check mitigations=off' -serial unix:console,server=on "
    "-netdev user,id=net,ipv6=off -device virtio-net-pci,netdev=net,romfile= 2>qemu.log",
    shell=True,
    stdin=subprocess.DEVNULL,
)
assert until(lambda: os.path.exists("console")), "QEMU did not start"
(console := socket.socket(socket.AF_UNIX)).connect("console")
lines = console.makefile(errors="replace")


def guest(command):
    if command:
        console.sendall(command.encode() + b"\n")
    said = ""
    while not (status := re.search(r"@status (\d+)", line := lines.readline())):
        assert line, "the guest has ended"
        said += line
    assert not command or status[1] == "0", f"{command}: {said}"
    return said.strip()


def plug(data):
    address, port = cluster.all["gateway-0"]["nvme"].split(":")
    guest(f"/sbin/nvme connect -t tcp -a {address} -s {port} -q {NQN} -I {NQN[-36:]} -n {data['target_nqn']}")
    find = f"ls -d $(dirname $(grep -l {data['target_nqn']} /sys/class/nvme-subsystem/*/subsysnqn))/nvme*n1"
    return {"path": "/dev/" + guest(f"until {find} 2>/dev/null; do sleep 0.2; done; sleep 0.5").rsplit("/", 1)[1]}


def unplug(data, *_, **__):
    guest(f"/sbin/nvme disconnect -n {data['target_nqn']}")


def unlock(_, attached, encryption):
    device = attached["device"]["path"]
    guest(
        f"echo secret >/key; /sbin/cryptsetup isLuks {device} || /sbin/cryptsetup -q luksFormat --type luks1 --pbkdf-force-iterations 1000 "
        f"--key-file /key --cipher aes-xts-plain64 --key-size {encryption['key_size']} {device}"
    )
    guest(
        f"/sbin/cryptsetup luksOpen --key-file /key {device} crypt-{device[5:]} && /sbin/cryptsetup resize --size 65536 crypt-{device[5:]}"
    )
    attached["device"]["path"] = f"/dev/mapper/crypt-{device[5:]}"


def lock(attached, *_):
    guest(f"/sbin/cryptsetup luksClose {attached['device']['path']}")


def use(volume, key_size, command):
    attachment = attach(volume, 0)
    attached = {"device": plug(attachment.connection_info)}
    unlock(None, attached, {"key_size": key_size})
    said = guest(command.replace("DISK", attached["device"]["path"]))
    lock(attached)
    unplug(attachment.connection_info)
    detach(volume, attachment)
    return said


def in_guest(*words, **_):
    print("Cinder runs", *words)
    guest("/sbin/" + shlex.join(words))


copy_volume, brick = volume_utils.copy_volume, mock.Mock(connect_volume=plug, disconnect_volume=unplug)
mock.patch.multiple(
    volume_utils,
    brick_get_connector_properties=lambda *_, **__: connector(0),
    brick_get_connector=lambda *_, **__: brick,
    brick_attach_volume_encryptor=unlock,
    brick_detach_volume_encryptor=lock,
    check_for_odirect_support=lambda *_: True,
    copy_volume=lambda *given, **named: copy_volume(*given, **named, execute=in_guest),
).start()
if CONTROL:
    mock.patch("cinder.volume.rpcapi.VolumeAPI.get_capabilities", return_value={}).start()

kinds = {bits: make_type(f"luks-{bits}") for bits in (256, 512)}
for bits, kind in kinds.items():
    db.volume_type_encryption_create(
        ADMIN, kind.id, {"provider": "luks", "cipher": "aes-xts-plain64", "key_size": bits, "control_location": "front-end"}
    )
volume = create(kinds[256])
guest("")
guest("(yes head | head -c 1048576; head -c 4194304 /dev/zero; yes tail | head -c 1048576) >/file")
use(volume, 256, "/sbin/dd if=/file of=DISK bs=1M oflag=direct")
API.retype(ADMIN, settled(volume), kinds[512].id, "on-demand")
assert until(lambda: volume.refresh() or volume.status != "retyping", 200), "the retyping has not ended"
if volume.volume_type_id != kinds[512].id:
    print(sh("grep ERROR cinder.log | tail -n 5 || true"))
    undecided("the retyping failed") if CONTROL else verdict(False, "the retyping failed")
wrong = (
    int(
        use(
            settled(volume),
            512,
            "/sbin/dd if=DISK of=/back bs=1M count=6 iflag=direct status=none; "
            "for at in 0 1 2 3 4 5; do for it in file back; do /sbin/dd if=/$it bs=1M skip=$at count=1 status=none | md5sum; done "
            "| uniq -u; done | wc -l",
        )
    )
    // 2
)
verdict(wrong > 0, f"the retyping succeeded, and {wrong} of the 6 MiB that had been written read differently; 4 of them were zeroes")
