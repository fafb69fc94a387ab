"""A cluster that is made with `init` and `join`, as docs/operating/deploy.md says, with one folder for each machine."""

import json
import re
import shutil
import threading
from contextlib import suppress

import nbd
from rig import BALLAST, DIR, Commands, block, call, sleep, spawn, until, words_of


def meanwhile(work):
    (thread := threading.Thread(target=work, daemon=True)).start()
    return thread


class Cluster(Commands):
    command_seconds = 120

    def __init__(self, nodes=3, gateways=1, disk=256 << 20, program=BALLAST):
        self.program, self.running = program, {}
        self.admin, self.key = self.dir / "credentials/admin.pem", self.dir / "credentials/authority.pem"
        self.monitors = [f"monitor-{it}" for it in range(3)]
        made = call(self.program, "init", "--dir", self.dir, "--failure-domain", "host", *[f"--monitor=127.1.0.{it}" for it in (1, 2, 3)])
        assert made.returncode == 0, made.stderr
        for name in self.monitors:
            shutil.copytree(self.dir / "monitors" / name, DIR / name)
            self.edit(name, "^state = .*\ndashboard = .*", 'state = "state"')
            self.start(name)
        assert until(self.status, 40), "the monitors did not start"
        self.nodes, self.gateways = [f"node-{it}" for it in range(nodes)], [f"gateway-{it}" for it in range(gateways)]
        for name in self.nodes + self.gateways:
            joined = self.join(self.token(name.split("-")[0]), name, disk)
            assert joined.returncode == 0, joined.stderr
            self.start(name)
        self.run("credential", "withdraw-tokens")
        self.settle()

    def config(self, name):
        return DIR / name / f"{name}.toml"

    def log(self, name):
        return (DIR / f"{name}.log").read_text(errors="replace")

    def token(self, role):
        return self.json("token", role)

    def is_alive(self, name):
        return self.running[name].poll() is None

    def edit(self, name, pattern, new):
        self.config(name).write_text(re.sub(pattern, new, self.config(name).read_text(), flags=re.M))

    def as_holder(self, credential, *words):
        """A colleague's command, from a directory that has client.toml and no key."""
        (DIR / "colleague").mkdir(exist_ok=True)
        if not (DIR / "colleague/client.toml").exists():
            shutil.copy(self.dir / "client.toml", DIR / "colleague")
        return call(self.program, "--cluster", DIR / "colleague", "--credential", credential, *words)

    def status(self):
        with suppress(ValueError):
            status = json.loads(self.attempt("--json", "status").stdout)
            return status if "monitors" in status else None

    def is_up(self, gateway):
        return any(it["name"] == gateway and it["up"] for it in (self.status() or {}).get("gateways", []))

    def settle(self):
        def is_well():
            it = self.status()
            return (
                it
                and all(m["state"] in ("leader", "follower") for m in it["monitors"])
                and (not self.nodes or 0 < it["groups"]["clean"] == it["groups"]["total"])
                and sum(g["up"] for g in it["gateways"]) >= len(self.gateways)
            )

        assert until(is_well, 60, 0.2), words_of(self.attempt("status"))

    def join(self, token, name, disk=256 << 20):
        role, number = name.split("-")
        (DIR / name).mkdir(exist_ok=True)
        more = ["--address", f"127.{2 if role == 'node' else 3}.0.{int(number) + 1}"]
        if role == "node":
            with open(DIR / name / "disk", "wb") as file:
                file.truncate(disk)
            more += ["--host", name, "--disk", DIR / name / "disk", "--sparse"]
        done = call(self.program, "join", token, "--name", name, "--config-dir", DIR / name, *more)
        if done.returncode == 0:
            self.edit(name, "^never-poll = .*", "never-poll = true" + "\nlanes = 1" * (role == "gateway"))
        return done

    def start(self, *names):
        for name in names:
            self.running[name] = spawn(name, self.program, "daemon", name.split("-")[0], self.config(name))

    def terminate(self, *names):
        for name in names:
            self.running[name].terminate()
        for name in names:
            self.running[name].wait(60)

    def open(self, volume, gateway="gateway-0", context=None):
        handle = nbd.NBD()
        handle.set_export_name(volume)
        if context:
            handle.add_meta_context(context)
        handle.connect_unix(str(DIR / gateway / "nbd.sock"))
        return handle

    def peek(self, volume, gateway="gateway-0"):
        """The word in the volume's first block, or None if the gateway does not serve it."""
        with suppress(nbd.Error):
            handle = self.open(volume, gateway)
            word = bytes(handle.pread(4096, 0)).rstrip(b"\0\n").decode()
            handle.shutdown()
            return word

    def make_volume(self, name, word):
        self.run("volume", "create", name, "--size", "16M")
        handle = self.open(name)
        handle.pwrite(block(word), 0)
        handle.shutdown()

    def hand_out(self, step, monitors=None):
        """Item 2 of "Replace the signing key"."""
        for name in self.monitors if monitors is None else monitors:
            shutil.copy(self.key, DIR / name / "authority.pem")
        if step == "switch":
            for name in self.nodes + self.gateways:
                shutil.copy(self.dir / "credentials/switch.secret", DIR / name)

    def renew_all(self):
        """Item 3."""
        self.run("credential", "renew", self.admin)
        return self.attempt("credential", "renew-daemons")

    def replace(self, *steps):
        for step in steps:
            self.run("credential", "replace-authority", step)
            self.hand_out(step)
            renewed = self.renew_all()
            assert renewed.returncode == 0, (step, renewed.stderr)

    def restart_each(self):
        for name in list(self.running):
            self.terminate(name), self.start(name), sleep(0.5), self.settle()
