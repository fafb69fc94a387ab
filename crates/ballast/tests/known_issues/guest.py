"""A Linux guest, from what scripts/fetch-guest has fetched, that uses a volume over NVMe/TCP."""

import os
import shutil
import subprocess
from pathlib import Path

REPOSITORY = Path(os.environ["REPOSITORY"])
FILES = REPOSITORY / "target/guest"
HOST_ID = "00000000-0000-4000-8000-000000000001"
HOST = f"nqn.2014-08.org.nvmexpress:uuid:{HOST_ID}"
WRITE = "dd if=/dev/zero of=/dev/nvme0n1 bs=4k count=1 oflag=direct"


def initrd():
    if not Path("initrd").exists():
        shutil.copytree(FILES / "root", "root", symlinks=True)
        shutil.copy(REPOSITORY / "crates/ballast/tests/guests/init.sh", "root/init")
        os.chmod("root/init", 0o755)
        subprocess.run("find . | bin/busybox cpio -o -H newc >../initrd 2>/dev/null", shell=True, cwd="root", check=True)
    return "initrd"


class Guest:
    def __init__(self, kernel, parameters=""):
        qemu = FILES / "qemu"
        machine = "-nodefaults -display none -accel tcg -m 256M -serial stdio"
        network = "-netdev user,id=net,ipv6=off -device virtio-net-pci,netdev=net,romfile="
        line = f"console=ttyS0 quiet loglevel=1 no_timer_check mitigations=off {parameters}"
        boot = ["-L", qemu, "-kernel", FILES / kernel, "-initrd", initrd(), "-append", line]
        self.qemu = subprocess.Popen(
            [qemu / "qemu-system-x86_64", *machine.split(), *network.split(), *boot],
            env={"QEMU_MODULE_DIR": qemu},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        self._succeeded()

    def _succeeded(self):
        for line in self.qemu.stdout:
            if b"@status" in line:
                return line.split()[-1] == b"0"
            print(line.decode(errors="replace").strip())
        raise EOFError("QEMU has ended")

    def attempt(self, command):
        """Whether a line of shell succeeds."""
        self.qemu.stdin.write(f"{command}\n".encode())
        self.qemu.stdin.flush()
        return self._succeeded()

    def run(self, command):
        assert self.attempt(command), command

    def connect(self, cluster, volume):
        """Makes a volume, and connects to it as docs/operating/nvme.md says."""
        cluster.run("volume", "create", volume, "--size", "64M")
        subsystem = cluster.run("nvme", "allow", volume, HOST).strip()
        address, port = cluster.processes["gateway-0"]["nvme"].split(":")
        target = f"-t tcp -a {address} -s {port} -n {subsystem} -q {HOST} -I {HOST_ID}"
        self.run(f"/sbin/nvme connect {target} --reconnect-delay 1 --ctrl-loss-tmo -1")
        self.run(f"until [ -e /dev/nvme0n1 ]; do sleep 0.1; done; {WRITE}")

    def begin_write(self):
        self.run(f"({WRITE} || touch /failed) &")

    def has_failed(self):
        return self.attempt("[ -e /failed ]")
