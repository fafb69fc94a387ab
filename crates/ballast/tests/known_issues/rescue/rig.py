"""What the scripts beside this file share: a cluster of real processes in private namespaces.

Needs root (for unshare and tmpfs), python3-libnbd, and the program in $BALLAST."""

import glob
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback

import nbd

KIB, MIB, GIB = 1 << 10, 1 << 20, 1 << 30
BALLAST = os.path.abspath(os.environ.get("BALLAST", "ballast"))
IS_CONTROL = "control" in sys.argv[1:]


def isolate(seconds=170):
    """Runs this script again in namespaces of its own, in a scratch directory in memory."""
    if "RIG_DIR" not in os.environ:
        with tempfile.TemporaryDirectory() as scratch:
            command = [
                "timeout",
                "-s",
                "KILL",
                str(seconds),
                "unshare",
                "--net",
                "--mount-proc",
                "--pid",
                "--fork",
                "--kill-child",
                sys.executable,
                "-B",
                "-u",
                os.path.abspath(sys.argv[0]),
                *sys.argv[1:],
            ]
            code = subprocess.call(command, env={**os.environ, "RIG_DIR": scratch, "BALLAST": BALLAST})
        if code not in (0, 1, 2):
            print("could not finish: the script ran out of time")
        sys.exit(code if code in (0, 1) else 2)

    def unfit(kind, error, trace):
        traceback.print_exception(kind, error, trace)
        print(f"could not set the test up: {error}".splitlines()[0], flush=True)
        os._exit(2)

    sys.excepthook = unfit
    scratch = os.environ["RIG_DIR"]
    subprocess.check_call(["ip", "link", "set", "lo", "up"])
    subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=4G", "tmpfs", scratch])
    subprocess.check_call(["mount", "-t", "tmpfs", "tmpfs", "/dev/shm"])
    os.chdir(scratch)


def finish(is_broken, what):
    print(("BUG: " if is_broken else "OK: ") + what, flush=True)
    os._exit(int(bool(is_broken)))


def wait_for(condition, seconds=30, every=0.05):
    deadline = time.monotonic() + seconds
    while not (found := condition()) and time.monotonic() < deadline:
        time.sleep(every)
    return found


def within(seconds, work):
    """What `work` returns or raises, or None if it takes longer."""
    box = []

    def attempt():
        try:
            box.append(work())
        except Exception as error:
            box.append(error)

    (thread := threading.Thread(target=attempt, daemon=True)).start()
    thread.join(seconds)
    return box[0] if box else None


class Cluster:
    uses_tcp = False

    def __init__(self, *options, nodes=3, gateways=1, size="512M"):
        self.dir = os.path.abspath("c")
        self.up = subprocess.Popen(
            [
                BALLAST,
                "up",
                "--dir",
                self.dir,
                "--nodes",
                str(nodes),
                "--gateways",
                str(gateways),
                "--disk-size",
                size,
                "--sparse",
                "--never-poll",
                "--lanes",
                "1",
                *map(str, options),
            ],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        assert wait_for(lambda: os.path.exists(f"{self.dir}/cluster.json"), 60), "the cluster did not start"
        self.all, self.children = {}, []
        self.refresh()

    def refresh(self):
        for it in json.load(open(f"{self.dir}/cluster.json"))["processes"]:
            self.all.setdefault(it["name"], it)

    def names(self, *roles):
        return [name for name, it in self.all.items() if it["role"] in roles]

    def run(self, *words, timeout=100, **more):
        words = [BALLAST, "--cluster", self.dir, *map(str, words)]
        return subprocess.run(words, capture_output=True, text=True, timeout=timeout, **more)

    def do(self, *words, **more):
        done = self.run(*words, **more)
        assert done.returncode == 0, f"{' '.join(map(str, words))}: {done.stderr}"
        return done.stdout

    def get(self, *words):
        return json.loads(self.do("--json", *words))

    def status(self):
        done = self.run("--json", "status")
        return json.loads(done.stdout) if done.returncode == 0 else None

    def until(self, test, seconds=40):
        """The first status that passes the test."""
        return wait_for(lambda: (it := self.status()) and test(it) and it, seconds, 0.1)

    def until_clean(self, seconds=40):
        return self.until(lambda it: it["groups"]["clean"] == it["groups"]["total"] and all(g["up"] for g in it["gateways"]), seconds)

    def open(self, name, gateway=0):
        handle = nbd.NBD()
        if self.uses_tcp:
            handle.connect_uri(f"{self.all[f'gateway-{gateway}']['nbd']}/{name}")
        else:
            handle.set_export_name(name)
            handle.connect_unix(f"{self.dir}/gateway-{gateway}.sock")
        return handle

    def write(self, name, offset, data, gateway=0):
        handle = self.open(name, gateway)
        for at in range(0, len(data), 4 * MIB):
            handle.pwrite(data[at : at + 4 * MIB], offset + at)
        handle.shutdown()

    def read(self, name, gateway=0):
        size = (handle := self.open(name, gateway)).get_size()
        data = b"".join(bytes(handle.pread(min(4 * MIB, size - at), at)) for at in range(0, size, 4 * MIB))
        handle.shutdown()
        return data

    def read_chunks(self, name, size, seconds=10):
        """The first 64 KiB of each chunk, by its offset. Those that wait or fail are left out."""
        handle = within(seconds, lambda: self.open(name))
        if not isinstance(handle, nbd.NBD):
            return {}
        buffers = {at: nbd.Buffer(64 * KIB) for at in range(0, size, 4 * MIB)}
        cookies = {handle.aio_pread(buffer, at): at for at, buffer in buffers.items()}
        found, deadline = {}, time.monotonic() + seconds
        while cookies and time.monotonic() < deadline:
            handle.poll(100)
            for cookie in list(cookies):
                try:
                    if handle.aio_command_completed(cookie):
                        at = cookies.pop(cookie)
                        found[at] = bytes(buffers[at].to_bytearray())
                except nbd.Error:
                    del cookies[cookie]
        self.children.append((handle, buffers))
        return found

    def send(self, name, number):
        os.kill(self.all[name]["pid"], number)

    def is_alive(self, name):
        try:
            folder = f"/proc/{self.all[name]['pid']}"
            return open(f"{folder}/stat").read().rsplit(") ", 1)[1][0] != "Z" or len(os.listdir(f"{folder}/task")) > 1
        except OSError:
            return False

    def stop(self, *names, number=signal.SIGTERM):
        for name in filter(self.is_alive, names):
            self.send(name, number)
        assert wait_for(lambda: not any(map(self.is_alive, names)), 40, 0.01), f"{names} did not stop"

    def kill(self, *names):
        self.stop(*names, number=signal.SIGKILL)

    def start(self, *names):
        for name in names:
            log = open(f"{self.dir}/logs/{name}.log", "a")
            self.children.append(subprocess.Popen(self.all[name]["argv"], stdout=log, stderr=log))
            self.all[name]["pid"] = self.children[-1].pid

    def log(self, name):
        return open(f"{self.dir}/logs/{name}.log", errors="replace").read()

    def config(self, name):
        return f"{self.dir}/config/{name}.toml"

    def save_disk(self, name, image):
        subprocess.check_call(["cp", "--sparse=always", self.all[name]["disk"], image])

    def put_disk(self, name, image):
        subprocess.check_call(["cp", "--sparse=always", image, self.all[name]["disk"]])

    def blank_disk(self, name):
        size = os.path.getsize(disk := self.all[name]["disk"])
        os.truncate(disk, 0)
        os.truncate(disk, size)

    def forget_markers(self):
        """What a reboot does to /dev/shm."""
        for path in glob.glob("/dev/shm/*/*"):
            shutil.rmtree(path) if os.path.isdir(path) else os.remove(path)

    def save_monitors(self, label):
        """Copies every monitor's state at one moment, as imaging their machines would."""
        running = list(filter(self.is_alive, self.names("monitor")))
        for name in running:
            self.send(name, signal.SIGSTOP)
        time.sleep(0.1)
        for name in self.names("monitor"):
            shutil.copytree(self.all[name]["state"], f"{name}.{label}")
        for name in running:
            self.send(name, signal.SIGCONT)

    def put_monitors(self, label):
        for name in self.names("monitor"):
            shutil.rmtree(self.all[name]["state"], ignore_errors=True)
            shutil.copytree(f"{name}.{label}", self.all[name]["state"])

    def is_outdated(self):
        return wait_for(lambda: "older than what" in self.run("status").stderr, 30, 0.3)

    def restore(self, backup, *options, nodes=None, monitor="monitor-0"):
        """Steps 1 to 4 of the runbook's "Lost quorum". Returns how `monitor restore` ended."""
        self.stop(*self.all)
        for name in self.names("monitor"):
            shutil.rmtree(self.all[name]["state"], ignore_errors=True)
        nodes = self.names("node") if nodes is None else nodes
        for name in nodes:
            open(f"{name}.json", "w").write(self.do("node", "inventory", self.config(name)))
        return self.run("monitor", "restore", self.config(monitor), backup, *[f"{it}.json" for it in nodes], *options)


def differing(got, expected):
    """How many blocks of 4 KiB differ, and how many of those read as zeroes."""
    wrong = [at for at in range(0, len(expected), 4096) if got[at : at + 4096] != expected[at : at + 4096]]
    return len(wrong), sum(got[at : at + 4096] == bytes(4096) for at in wrong)
