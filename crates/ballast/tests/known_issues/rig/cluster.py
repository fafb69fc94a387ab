"""A cluster of real processes, and its faults."""

import json
import os
import shutil
import signal
import socket
import tempfile
import time
from contextlib import contextmanager, suppress
from pathlib import Path

from .clients import Load, connect
from .script import BALLAST, DIR, KIB, MIB, Failed, call, now, output_of, patiently, sh, sleep, spawn, until, within


class Commands:
    """What can be done with any cluster, however its daemons were started."""

    dir, program, command_seconds = DIR / "c", BALLAST, 90

    def attempt(self, *words, timeout=None):
        return call(self.program, "--cluster", self.dir, *words, timeout=timeout or self.command_seconds)

    def run(self, *words, **more):
        done = self.attempt(*words, **more)
        if done.returncode:
            raise Failed(f"{words}: {done.stderr}")
        return done.stdout.strip()

    def json(self, *words):
        return json.loads(self.run("--json", *words))

    def do(self, line, *, check=True):
        """The same as `run`, for a line of bash."""
        return sh(f"{self.program} --cluster {self.dir} {line}", check=check)

    def get(self, line):
        return json.loads(self.do(f"--json {line} 2>/dev/null"))

    def status(self):
        done = self.attempt("--json", "status")
        return json.loads(done.stdout) if done.returncode == 0 else None

    def until(self, test, seconds=40):
        """The first status that passes the test."""
        return until(lambda: (it := self.status()) and test(it) and it, seconds)

    def is_clean(self):
        return bool(self.until(lambda it: it["groups"]["clean"] == it["groups"]["total"] > 0, 0))

    def is_settled(self):
        return bool(self.until(lambda it: it["groups"]["clean"] == it["groups"]["total"] and not it["groups"]["moving"], 0))

    def until_clean(self, seconds=40):
        return self.until(lambda it: it["groups"]["clean"] == it["groups"]["total"] and all(g["up"] for g in it["gateways"]), seconds)

    def is_outdated(self):
        return until(lambda: "older than what" in self.attempt("status").stderr, 30, 0.3)

    def leader(self):
        return next(it["name"] for it in self.json("monitor", "list") if it["state"] == "leader")

    def attachments(self, volume):
        return [f"{it['holder'][-12:]} on {it['gateway']}: {it['state']}" for it in self.json("volume", "info", volume)["attachments"]]

    def write(self, name, offset, data, *where, piece=4 * MIB, **more):
        handle = self.open(name, *where, **more)
        for at in range(0, len(data), piece):
            handle.pwrite(data[at : at + piece], offset + at)
        handle.shutdown()

    def read(self, name, *where, **more):
        size = (handle := self.open(name, *where, **more)).get_size()
        data = b"".join(bytes(handle.pread(min(4 * MIB, size - at), at)) for at in range(0, size, 4 * MIB))
        handle.shutdown()
        return data


class Daemon(str):
    """A daemon's name, with what cluster.json says of it as attributes."""

    def __new__(cls, name, cluster):
        daemon = super().__new__(cls, name)
        daemon.cluster = cluster
        return daemon

    def __getattr__(self, key):
        try:
            return self.cluster.all[self][key]
        except KeyError:
            raise AttributeError(key) from None


class Cluster(Commands):
    """One that `ballast up` starts, with `options`. If it does not serve in time, this raises TimeoutError."""

    uses_tcp = False

    def __init__(self, gateways=1, lanes=1, nodes=3, *options, size="1G", disks=(), sparse=True, program=BALLAST, patience=90):
        self.program, self.patience, self.stopped, self.unanswered = program, patience, set(), []
        storage = [word for it in disks for word in ("--disk", it)] or ["--nodes", nodes, "--disk-size", size]
        self.options = *storage, *["--sparse"] * sparse, "--never-poll", "--gateways", gateways, "--lanes", lanes, *options
        self.up()

    def up(self):
        announcement = self.dir / "cluster.json"
        announcement.unlink(missing_ok=True)
        self.parent = spawn("up", self.program, "up", "--dir", self.dir, *self.options)
        if not until(lambda: announcement.exists() or self.parent.poll() is not None, self.patience, 0.05):
            raise TimeoutError((DIR / "up.log").read_text())
        assert self.parent.poll() is None, (DIR / "up.log").read_text()
        self.all = {}
        self.refresh()

    def refresh(self):
        """Learns of daemons that were added."""
        for it in json.loads((self.dir / "cluster.json").read_text())["processes"]:
            self.all.setdefault(Daemon(it["name"], self), it)
        self.monitors, self.nodes, self.gateways = map(self.names, ["monitor", "node", "gateway"])

    def names(self, *roles):
        return [name for name, it in self.all.items() if it["role"] in roles]

    def others(self, *these):
        return [it for it in self.all if it not in these]

    def acting(self, volume, offset=0):
        return [Daemon(it, self) for it in self.json("volume", "locate", volume, offset)["acting"]]

    def host(self, name):
        return self.all[name]["host"]

    def config(self, name):
        return self.all[name]["argv"][-1]

    def log(self, name):
        return (self.dir / f"logs/{name}.log").read_text(errors="replace")

    # Processes

    def is_alive(self, name):
        try:
            folder = f"/proc/{self.all[name]['pid']}"
            return open(f"{folder}/stat").read().rsplit(") ", 1)[1][0] != "Z" or len(os.listdir(f"{folder}/task")) > 1
        except OSError:
            return False

    def send(self, name, number):
        os.kill(self.all[name]["pid"], number)

    def stop(self, *names, number=signal.SIGKILL, seconds=70):
        """Returns whether they have all ended in time."""
        self.stopped.update(names)
        for name in filter(self.is_alive, names):
            with suppress(ProcessLookupError):
                self.send(name, number)
        return until(lambda: not any(map(self.is_alive, names)), seconds, 0.005)

    def kill(self, *names):
        assert self.stop(*names, seconds=40), f"{names} did not die"

    def terminate(self, *names):
        assert self.stop(*names, number=signal.SIGTERM, seconds=40), f"{names} did not stop"

    def start(self, *names, program=None):
        """Each runs `program`, or else the cluster's, unless the script has put something before it in its `argv`."""
        self.stopped.difference_update(names)
        for name in names:
            argv = self.all[name]["argv"]
            argv = [program or self.program, *argv[1:]] if argv[1] == "daemon" else argv
            with open(self.dir / f"logs/{name}.log", "ab") as log:
                self.all[name]["pid"] = spawn(name, *argv, stdout=log, stderr=log).pid

    # Clients

    def uri(self, name, gateway=0):
        return f"{self.all[f'gateway-{gateway}']['nbd']}/{name}"

    def unix(self, name, gateway=0):
        return f"nbd+unix:///{name}?socket={self.all[f'gateway-{gateway}']['nbd_socket']}"

    def open(self, name, gateway=0):
        if self.uses_tcp:
            return connect(self.uri(name, gateway))
        import nbd

        handle = nbd.NBD()
        handle.set_export_name(name)
        handle.connect_unix(f"{self.dir}/gateway-{gateway}.sock")
        return handle

    def trust_bare_names(self):
        """Restarts every gateway so that a client from afar can write a bare name."""
        self.run("volume", "create", "trusted", "--size", "1M", "--shared")
        for number, name in enumerate(self.gateways):
            config = Path(self.config(name))
            config.write_text(f"trust-bare-names = true\n{config.read_text()}")
            self.terminate(name), self.start(name)
            patiently(lambda number=number: self.read("trusted", number))

    def from_afar(self, gateway=0):
        """A socket that reaches a gateway's NBD port from an address beyond loopback, within this namespace."""
        call("ip", "address", "add", "192.0.2.1/32", "dev", "lo")
        host, port = self.all[f"gateway-{gateway}"]["nbd"].removeprefix("nbd://").rsplit(":", 1)
        return socket.create_connection((host, int(port)), source_address=("192.0.2.1", 0))

    def filled(self, volume, size):
        """Makes a volume of random bytes. Returns a connection to it, and the bytes, all of which have been acknowledged."""
        self.run("volume", "create", volume, "--size", size)
        disk, image = connect(self.uri(volume)), os.urandom(size)
        for at in range(0, size, MIB):
            disk.pwrite(image[at : at + MIB], at)
        return disk, image

    def volumes(self, prefix, count, size):
        """Makes volumes and fills them. Returns their URIs, dealt out among the gateways."""
        names = [f"{prefix}-{number}" for number in range(count)]
        self.run("volume", "create", *names, "--size", size)
        uris = [self.uri(name, number % len(self.gateways)) for number, name in enumerate(names)]
        Load(uris, size, 1, "--prefill", "--rate", 10).report()
        return uris

    def read_chunks(self, name, size, seconds=10):
        """The first 64 KiB of each chunk, by its offset. Those that wait or fail are left out."""
        import nbd

        handle = within(seconds, lambda: self.open(name))
        if not isinstance(handle, nbd.NBD):
            return {}
        buffers = {at: nbd.Buffer(64 * KIB) for at in range(0, size, 4 * MIB)}
        cookies = {handle.aio_pread(buffer, at): at for at, buffer in buffers.items()}
        found, deadline = {}, now() + seconds
        while cookies and now() < deadline:
            handle.poll(100)
            for cookie in list(cookies):
                try:
                    if handle.aio_command_completed(cookie):
                        at = cookies.pop(cookie)
                        found[at] = bytes(buffers[at].to_bytearray())
                except nbd.Error:
                    del cookies[cookie]
        self.unanswered.append((handle, buffers))
        return found

    # Disks and the monitors' state

    def disk(self, node, order):
        """Gives an order to a node's fault injector, which the option `--faults` provides."""
        with socket.socket(socket.AF_UNIX) as injector:
            injector.connect(self.all[node]["faults"])
            injector.sendall(f"{order}\n".encode())
            assert injector.recv(100).strip() == b"ok"

    def save_disk(self, name, image):
        output_of("cp", "--sparse=always", self.all[name]["disk"], image)

    def put_disk(self, name, image):
        output_of("cp", "--sparse=always", image, self.all[name]["disk"])

    def blank_disk(self, name):
        size = os.path.getsize(disk := self.all[name]["disk"])
        os.truncate(disk, 0)
        os.truncate(disk, size)

    def forget_markers(self):
        """What a reboot does to /dev/shm."""
        for path in Path("/dev/shm").glob("*/[!.]*"):
            shutil.rmtree(path) if path.is_dir() else path.unlink()

    def save_monitors(self, label):
        """Copies every monitor's state at one moment, as imaging their machines would."""
        with paused(*filter(self.is_alive, self.names("monitor"))):
            sleep(0.1)
            for name in self.names("monitor"):
                shutil.copytree(name.state, f"{name}.{label}")

    def put_monitors(self, label):
        for name in self.names("monitor"):
            shutil.rmtree(name.state, ignore_errors=True)
            shutil.copytree(f"{name}.{label}", name.state)

    def restore(self, backup, *options, nodes=None, monitor="monitor-0"):
        """Steps 1 to 4 of the runbook's "Lost quorum". Returns how `monitor restore` ended, and starts nothing."""
        self.terminate(*self.all)
        for name in self.names("monitor"):
            shutil.rmtree(name.state, ignore_errors=True)
        nodes = self.names("node") if nodes is None else nodes
        for name in nodes:
            Path(f"{name}.json").write_text(self.run("node", "inventory", self.config(name)))
        return self.attempt("monitor", "restore", self.config(monitor), backup, *[f"{it}.json" for it in nodes], *options)


def blank_disks(count, size):
    """Sparse files for a cluster's `disks`. A script may have made 0.img and the others links to another file system."""
    paths = [DIR / f"{number}.img" for number in range(count)]
    for path in paths:
        with open(path, "wb") as file:
            file.truncate(size)
    return paths


def fault_disk(image):
    """Mounts an image through faultdisk.c. Returns the folder that holds its `disk` and its `ctl`."""
    if not (DIR / "faultdisk").exists():
        sh(f"cc -O2 -o {DIR}/faultdisk {Path(__file__).resolve().parent.parent}/faultdisk.c $(pkg-config --cflags --libs fuse3)")
    folder = Path(tempfile.mkdtemp(dir=DIR))
    spawn("faultdisk", DIR / "faultdisk", image, folder)
    assert until((folder / "ctl").exists, 10, 0.02), "the FUSE disk did not mount"
    return folder


@contextmanager
def paused(*daemons):
    [it.cluster.send(it, signal.SIGSTOP) for it in daemons]
    yield
    [it.cluster.send(it, signal.SIGCONT) for it in daemons]


@contextmanager
def cut(these, those):
    """Drops every packet between the hosts of these daemons and of those."""
    table = f"t{time.monotonic_ns()}"
    a, b = (", ".join({it.host for it in side}) for side in (these, those))
    rules = "".join(f"ip saddr {{ {x} }} ip daddr {{ {y} }} counter drop; " for x, y in [(a, b), (b, a)])
    output_of("nft", f"table ip {table} {{ chain input {{ type filter hook input priority 0; {rules}}}; }}")
    try:
        yield
    finally:
        output_of("nft", "delete", "table", "ip", table)
