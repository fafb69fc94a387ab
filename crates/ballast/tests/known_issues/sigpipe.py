"""When the gateway is killed, Linux's NVMe host sends on the broken connection, and a reader gets SIGPIPE or an error."""

import os
import subprocess
import time
from pathlib import Path

from rig import Cluster, verdict

SECONDS = 20
READERS = 16
REPOSITORY = Path(os.environ["REPOSITORY"])
GUEST = REPOSITORY / "target/guest"
HOST_ID = "00000000-0000-4000-8000-000000000001"
HOST = f"nqn.2014-08.org.nvmexpress:uuid:{HOST_ID}"
READ = "dd if=/dev/nvme0n1 of=/dev/null bs=4k iflag=direct status=none"
# The statuses of a reader that SIGPIPE has killed, which has no pipe of its own, and of one that has had an error.
KILLED, FAILED = 141, 1

cluster = Cluster("--nodes", 3)
cluster.run("volume", "create", "disk", "--size", "64M")
disk = cluster.run("nvme", "allow", "disk", HOST).strip()
address, port = cluster.processes["gateway-0"]["nvme"].split(":")

pack = 'cp -r "$0" root && cp "$1" root/init && cd root && find . | bin/busybox cpio -o -H newc >../initrd'
subprocess.run(["sh", "-c", pack, GUEST / "root", REPOSITORY / "crates/ballast/tests/guests/init.sh"], check=True)
options = """-nodefaults -display none -accel tcg,thread=single -smp 2 -m 256M -initrd initrd -serial stdio
    -netdev user,id=net,ipv6=off -device virtio-net-pci,netdev=net,romfile=""".split()
# With multipath, Linux stops sending sooner, and the signal takes dozens of kills to show.
kernel = ["-kernel", GUEST / "kernel", "-append", "console=ttyS0 loglevel=0 no_timer_check nvme_core.multipath=N"]
qemu = subprocess.Popen(
    [GUEST / "qemu/qemu-system-x86_64", "-L", GUEST / "qemu", *options, *kernel],
    env={"QEMU_MODULE_DIR": GUEST / "qemu"},
    stdin=subprocess.PIPE,
    stdout=subprocess.PIPE,
    text=True,
)


def await_status():
    """Returns what the guest printed before its next status, which must be that of success."""
    printed = ""
    while "@status " not in (line := next(qemu.stdout)):
        printed += line
    assert line.split()[-1] == "0", printed
    return printed


def run(line):
    print(line, file=qemu.stdin, flush=True)
    return await_status()


await_status()
connect = f"/sbin/nvme connect -t tcp -a {address} -s {port} -q {HOST} -I {HOST_ID} -n {disk}"
run(f"{connect} --reconnect-delay 1 --ctrl-loss-tmo -1 && until [ -e /dev/nvme0n1 ]; do sleep 0.1; done")
run(f": >/statuses; for job in $(seq {READERS}); do (while :; do {READ}; echo $? >>/statuses; done) &>/dev/null & done")

kills, end = 0, time.monotonic() + SECONDS
while time.monotonic() < end:
    time.sleep(0.5)
    cluster.stop("gateway-0")
    cluster.start("gateway-0")
    kills += 1
    run(f"{READ} count=1; echo $? >>/statuses")
statuses = [int(word) for word in run("cat /statuses").split()]
killed, failed = statuses.count(KILLED), statuses.count(FAILED)
verdict(killed or failed, f"in {kills} kills of the gateway, {killed} readers died of SIGPIPE and {failed} had an error")
