"""A Linux guest without multipath, which has a new volume "disk" as /dev/nvme0n1."""

import os
import subprocess
from pathlib import Path

REPOSITORY = Path(os.environ["REPOSITORY"])
GUEST = REPOSITORY / "target/guest"
HOST_ID = "00000000-0000-4000-8000-000000000001"
HOST = f"nqn.2014-08.org.nvmexpress:uuid:{HOST_ID}"


class NvmeHost:
    def __init__(self, cluster, parameters=""):
        cluster.run("volume", "create", "disk", "--size", "64M")
        disk = cluster.run("nvme", "allow", "disk", HOST).strip()
        address, port = cluster.processes["gateway-0"]["nvme"].split(":")

        pack = 'cp -r "$0" root && cp "$1" root/init && cd root && find . | bin/busybox cpio -o -H newc >../initrd'
        subprocess.run(["sh", "-c", pack, GUEST / "root", REPOSITORY / "crates/ballast/tests/guests/init.sh"], check=True)
        options = """-nodefaults -display none -accel tcg,thread=single -smp 2 -m 256M -initrd initrd -serial stdio
            -netdev user,id=net,ipv6=off -device virtio-net-pci,netdev=net,romfile=""".split()
        line = f"console=ttyS0 loglevel=0 no_timer_check nvme_core.multipath=N {parameters}"
        self.qemu = subprocess.Popen(
            [GUEST / "qemu/qemu-system-x86_64", "-L", GUEST / "qemu", *options, "-kernel", GUEST / "kernel", "-append", line],
            env={"QEMU_MODULE_DIR": GUEST / "qemu"},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        self._await_status()
        connect = f"/sbin/nvme connect -t tcp -a {address} -s {port} -q {HOST} -I {HOST_ID} -n {disk}"
        self.run(f"{connect} --reconnect-delay 1 --ctrl-loss-tmo -1 && until [ -e /dev/nvme0n1 ]; do sleep 0.1; done")

    def run(self, line):
        print(line, file=self.qemu.stdin, flush=True)
        return self._await_status()

    def _await_status(self):
        """Returns what the guest printed before its next status, which must be that of success."""
        printed = ""
        while "@status " not in (line := next(self.qemu.stdout)):
            printed += line
        assert line.split()[-1] == "0", printed
        return printed
