"""Real libvirt daemons, each with the package's hook and a gateway of its own. The disks' XML is that of docs/operating/libvirt.md."""

import os
import select
import socket
from pathlib import Path

from rig import BALLAST, DIR, Later, call, now, spawn, until

REPOSITORY = Path(os.environ["REPOSITORY"])
GUEST = REPOSITORY / "target/guest"
PAGE = [it[4:] for it in (REPOSITORY / "docs/operating/libvirt.md").read_text().split("```") if it.startswith("xml\n")]


def example(words):
    return next(it for it in PAGE if words in it)


NBD, VHOST = example("protocol='nbd'"), example("vhostuser")
(DIR / "bin").mkdir()
(DIR / "bin/ballast").symlink_to(BALLAST)
# As in the project's tests: one thread, and memory that is no multiple of 256 KiB.
(DIR / "qemu").write_text(f"""#!/bin/sh
for word; do
    shift
    case $word in
        tcg) word=tcg,thread=single ;;
        256 | size=262144k) word=262152K ;;
        *:268435456*) word=${{word%268435456*}}{262152 << 10}${{word#*268435456}} ;;
    esac
    set -- "$@" "$word"
done
QEMU_MODULE_DIR={GUEST}/qemu exec {GUEST}/qemu/qemu-system-x86_64 -L {GUEST}/qemu "$@"
""")
(DIR / "qemu").chmod(0o755)
call(
    "sh",
    "-c",
    'cp -r "$0" root && cp "$1" root/init && cd root && find . | bin/busybox cpio -o -H newc >../initrd',
    GUEST / "root",
    REPOSITORY / "crates/ballast/tests/guests/init.sh",
)


def disk(kind, volume, target="vda", more=""):
    return kind.replace("vm1", volume).replace("vda", target).replace("</disk>", more + "</disk>")


class Console:
    def __init__(self, path):
        self.link = socket.socket(socket.AF_UNIX)
        assert until(lambda: self.link.connect_ex(str(path)) == 0, 20)
        self.got = b""

    def status(self, seconds=60):
        """What the guest has printed and its exit status, or nothing if it is still busy."""
        end = now() + seconds
        while b"\n" not in self.got.partition(b"@status ")[2]:
            if not select.select([self.link], [], [], max(0, end - now()))[0] or not (more := self.link.recv(65536)):
                return None
            self.got += more
        printed, _, rest = self.got.partition(b"@status ")
        code, _, self.got = rest.partition(b"\n")
        return printed.decode(errors="replace").strip(), int(code)

    def attempt(self, line, seconds=60):
        self.link.sendall(line.encode() + b"\n")
        return self.status(seconds)

    def run(self, line):
        answer = self.attempt(line)
        assert answer and answer[1] == 0, (line, answer)
        return answer[0]


def write(word, device="vda"):
    return f"echo {word} | dd of=/dev/{device} bs=4k conv=sync oflag=direct status=none"


class Hypervisor:
    def __init__(self, cluster, number):
        self.name, self.dir, gateway = f"h{number}", DIR / f"h{number}", cluster.all[f"gateway-{number}"]
        self.uri = f"qemu+unix:///session?socket={self.dir}/libvirt/libvirt-sock"
        for it in "etc/hooks/qemu.d", "libvirt":
            (self.dir / it).mkdir(parents=True)
        (self.dir / "vhost").symlink_to(gateway["vhost"])
        (self.dir / "nbd.sock").symlink_to(gateway["nbd_socket"])
        hook = self.dir / "etc/hooks/qemu.d/ballast"
        hook.write_text((REPOSITORY / "packaging/libvirt/hook").read_text().replace("hook --", f"hook --dir {self.dir}/vhost --"))
        hook.chmod(0o755)
        (self.dir / "libvirt/libvirtd.conf").write_text(f'host_uuid = "{os.urandom(16).hex()}"\n')
        (self.dir / "libvirt/qemu.conf").write_text('stdio_handler = "file"\n')
        home = {it: str(self.dir) for it in ("HOME", "XDG_CONFIG_HOME", "XDG_CACHE_HOME", "XDG_RUNTIME_DIR")}
        spawn(
            self.name,
            "unshare",
            "--map-root-user",
            "--mount",
            "--uts",
            "--pid",
            "--kill-child",
            "--mount-proc",
            "sh",
            "-ec",
            f"hostname {self.name}; mount --bind etc /etc/libvirt; unshare --map-user=nobody --map-group=nogroup libvirtd",
            cwd=self.dir,
            env={**home, "PATH": f"{DIR}/bin:{os.environ['PATH']}:/usr/sbin"},
        )
        assert until(lambda: self.virsh("list").returncode == 0, 60), "libvirt did not start"

    def virsh(self, line):
        return call("virsh", "-q", "--connect", self.uri, line, timeout=150)

    def run(self, line):
        done = self.virsh(line)
        assert done.returncode == 0, (line, done.stderr)
        return done.stdout.strip()

    def xml(self, *disks, number=1):
        """Writes the XML of the domain vmNUMBER, and returns its path."""
        path = self.dir / f"vm{number}.xml"
        path.write_text(f"""<domain type='qemu'><name>vm{number}</name><uuid>00000000-0000-4000-8000-{number:012}</uuid>
            <memory unit='MiB'>256</memory><vcpu>1</vcpu>{example("<memoryBacking>")}
            <os><type arch='x86_64' machine='pc'>hvm</type><kernel>{GUEST}/kernel</kernel><initrd>{DIR}/initrd</initrd>
            <cmdline>console=ttyS0 quiet no_timer_check mitigations=off</cmdline></os><features><acpi/></features>
            <devices><emulator>{DIR}/qemu</emulator>{"".join(disks).replace("/run/ballast", str(self.dir))}
            <serial type='unix'><source mode='bind' path='{self.dir}/console{number}'/></serial>
            <controller type='usb' model='none'/><memballoon model='none'/></devices></domain>""")
        return path

    def create(self, *disks, number=1):
        return self.virsh(f"create --validate --paused {self.xml(*disks, number=number)}")

    def console(self, number=1):
        return Console(self.dir / f"console{number}")

    def boot(self, *disks, number=1):
        done = self.create(*disks, number=number)
        assert done.returncode == 0, done.stderr
        console = self.console(number)
        self.run(f"resume vm{number}")
        assert console.status(90), "the guest did not boot"
        return console

    def migrate(self, to, *disks, number=1, options=""):
        return self.virsh(
            f"migrate-setmaxdowntime vm{number} 2000; migrate --live vm{number} {to.uri} tcp://127.0.0.1 "
            f"--xml {to.xml(*disks, number=number)} {options}"
        )


def hypervisors(cluster, count):
    starting = [Later(lambda it=it: Hypervisor(cluster, it)) for it in range(count)]
    hosts = [it.wait() for it in starting]
    assert all(isinstance(it, Hypervisor) for it in hosts), hosts
    return hosts
