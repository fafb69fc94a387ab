"""A cluster with tenants, reached only through `cluster.json`, the command line and signals."""

import contextlib
import json
import os
import random
import re
import select
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from shadow import Wrong
from tenant import CHUNK, Tenant

QUIET = dict(stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def require(holds, otherwise):
    if not holds:
        raise Wrong(otherwise)


def wait_for(what, ready, patience=180):
    deadline = time.monotonic() + patience
    while not (answer := ready()):
        require(time.monotonic() < deadline, f"gave up waiting for {what}")
        time.sleep(0.1)
    return answer


def copy(source, target):
    if Path(source).is_dir():
        shutil.rmtree(target, ignore_errors=True)
    subprocess.run(["cp", "-aT", "--sparse=always", source, target], check=True)


class Stage:
    """With `fuse`, each disk is served by that fault injector."""

    DISK_SIZE = 2 << 30

    def __init__(self, program, seed, fuse):
        self.program, self.fuse, self.random = program, fuse, random.Random(seed)
        self.began = time.monotonic()
        self.set()

    def set(self):
        self.root = Path(tempfile.mkdtemp(dir=os.environ.get("BALLAST_SCRATCH", "/dev/shm")))
        self.dir = self.root / "cluster"
        self.processes, self.handles = {}, {}
        self.children, self.mounts, self.tenants, self.diary = [], [], [], []

    def note(self, *words):
        self.diary.append(f"{time.time():.3f} " + " ".join(map(str, words)))

    def spawn(self, argv):
        with open(self.root / "output.log", "a") as log:
            self.children.append(subprocess.Popen(argv, stdin=subprocess.DEVNULL, stdout=log, stderr=log))
        return self.children[-1]

    def up(self, nodes=6, monitors=3, racks=None):
        disks = [word for number in range(nodes) for word in ("--disk", self.make_disk(number))]
        counts = ["--monitors", str(monitors), "--gateways", "2", *["--racks", str(racks)] * bool(racks)]
        self.spawn([self.program, "up", "--dir", self.dir, "--sparse", *counts, *disks])
        wait_for("`ballast up`", (self.dir / "cluster.json").exists, 60)
        self.find_processes()

    def make_disk(self, number):
        file, mount = self.root / f"node-{number}.disk", self.root / f"node-{number}.mount"
        with open(file, "w") as disk:
            disk.truncate(self.DISK_SIZE)
        if not self.fuse:
            return file
        mount.mkdir()
        self.mounts.append(mount)
        self.spawn([self.fuse, file, mount])
        wait_for("a FUSE disk", (mount / "disk").exists)
        return mount / "disk"

    def find_processes(self):
        for process in json.loads((self.dir / "cluster.json").read_text())["processes"]:
            if process["name"] not in self.processes:
                self.processes[process["name"]] = process
                self.handles[process["name"]] = os.pidfd_open(process["pid"])

    def names(self, role=""):
        return [name for name in self.processes if name.startswith(role)]

    def attempt(self, *words):
        argv = [self.program, "--cluster", self.dir, *map(str, words)]
        return subprocess.run(argv, stdin=subprocess.DEVNULL, capture_output=True, text=True)

    def run(self, *words):
        done = self.attempt(*words)
        require(done.returncode == 0, f"{words}: {done.stderr}")
        return done.stdout

    def ask(self, *words):
        """The command's JSON, or None if it failed."""
        done = self.attempt(*words, "--json")
        return None if done.returncode else json.loads(done.stdout)

    def admit(self, name, chunks, gateways, **habits):
        self.run("volume", "create", name, "--size", chunks * CHUNK, *["--shared"] * ("shared" in habits))
        return self.serve(name, chunks, gateways, **habits)

    def serve(self, name, chunks, gateways, vhost=False, **habits):
        places = [f"{self.processes[f'gateway-{number}']['nbd']}/{name}" for number in gateways]
        if vhost:
            places = [self.run("vhost", "add", name).strip()]
        self.tenants.append(Tenant(name, chunks, places, **habits))
        return self.tenants[-1]

    def admit_usual(self, chunks=48):
        self.admit("two-links", chunks, [1, 1])
        self.admit("shared", chunks // 2, [0, 1], shared=True)
        self.admit("vhost", chunks, [0], vhost=True)
        time.sleep(2)

    def tell_tenants(self, order):
        return {tenant.name: dict(tenant.order(order)) for tenant in self.tenants}

    def is_alive(self, name):
        return not select.select([self.handles[name]], [], [], 0)[0]

    def send(self, name, number, quietly=False):
        if not quietly:
            self.note(signal.Signals(number).name, name)
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(self.handles[name], number)

    def kill(self, *names, how=signal.SIGKILL):
        for name in names:
            self.send(name, how)
        wait_for(f"the end of {names}", lambda: not any(map(self.is_alive, names)), 30)

    def proc(self, name, part):
        return Path(f"/proc/{self.processes[name]['pid']}/{part}")

    def cut_power(self, *names, first=lambda: None):
        """Kills them, and takes away their markers as a reboot does."""
        maps = "".join(self.proc(name, "maps").read_text() for name in filter(self.is_alive, names))
        first()
        self.kill(*names)
        for marker in set(re.findall(r"/dev/shm/ballast-\d+/\S+", maps)):
            os.unlink(marker)

    def start(self, *names):
        for name in names:
            self.note("start", name)
            pid = self.processes[name]["pid"] = self.spawn(self.processes[name]["argv"]).pid
            self.handles[name] = os.pidfd_open(pid)

    def storage(self, name):
        return Path(self.processes[name].get("state") or self.root / f"{name}.disk")

    def back_up(self, name):
        saved = Path(tempfile.mkdtemp(dir=self.root)) / name
        copy(self.storage(name), saved)
        return saved

    def roll_back(self, name, saved):
        self.note("roll back", name)
        copy(saved, self.storage(name))

    def wipe(self, name):
        self.note("wipe", name)
        if self.storage(name).is_dir():
            shutil.rmtree(self.storage(name))
            return self.storage(name).mkdir()
        with open(self.storage(name), "w") as disk:
            disk.truncate(self.DISK_SIZE)

    def disk(self, name, order):
        self.note("disk", name, order)
        (self.root / f"{name}.mount/ctl").write_text(order + "\n")

    def cut(self, senders, receivers, hook="input", verdict="drop"):
        self.note("cut", senders, receivers, hook, verdict)
        a, b = (", ".join(self.processes[it]["host"] for it in side) for side in (senders, receivers))
        chain = f"add table ip cuts; add chain ip cuts at_{hook} {{ type filter hook {hook} priority 0; }}"
        rule = f"add rule ip cuts at_{hook} ip saddr {{{a}}} ip daddr {{{b}}} meta l4proto {{ tcp, udp }} {verdict}"
        subprocess.run(["nft", f"{chain}; {rule}"], check=True)

    def mend_links(self):
        self.note("mend links")
        subprocess.run(["nft", "add table ip cuts; delete table ip cuts"], check=True)

    def is_clean(self):
        status = self.ask("status")
        return status and status["groups"]["clean"] == status["groups"]["total"] and status

    def is_healthy(self):
        status = self.is_clean()
        states = status and {member["state"] for member in status["nodes"] + status["monitors"]}
        return status and states <= {"up", "leader", "follower"} and status

    def heals(self):
        self.tell_tenants("audit")
        status = wait_for("a healthy cluster", self.is_healthy, 300)
        self.tell_tenants("audit")
        return status

    def conclude(self):
        self.heals()
        scrub = json.loads(self.run("scrub", "--wait", "--json"))
        require(scrub["checked"] > 0 and scrub["corrupt"] == 0, f"the last scrub found {scrub}")
        require(all(map(self.is_alive, self.names())), "a process has died")
        for log in [self.root / "output.log", *(self.dir / "logs").iterdir()]:
            require("panicked" not in log.read_text(errors="replace"), f"a panic in {log.name}")
        return self.tell_tenants("audit")

    def keep_evidence(self):
        kept = Path(tempfile.mkdtemp(prefix="ballast-logs-"))
        shutil.copytree(self.dir / "logs", kept, dirs_exist_ok=True)
        shutil.copy(self.root / "output.log", kept)
        for record in self.root.glob("*.record"):
            shutil.copy(record, kept)
        (kept / "diary.txt").write_text("\n".join(self.diary) + "\n")
        answers = [self.attempt(command) for command in ("status", "events")]
        (kept / "status.txt").write_text("".join(it.stdout + it.stderr for it in answers))
        return kept

    def strike(self):
        for tenant in self.tenants:
            tenant.kill()
        for child in self.children:
            child.kill()
        self.kill(*self.names())
        for mount in self.mounts:
            subprocess.run(["umount", "-l", mount], **QUIET)
        shutil.rmtree(self.root, ignore_errors=True)
