"""A cluster that is deployed by hand, as docs/operating/deploy.md says, on machines that are network namespaces."""

import os
import signal
import subprocess

import nbd
from rig import BALLAST, MIB, Commands, call, spawn, until


def sh(line):
    subprocess.check_call(["sh", "-ec", line])


class Cluster(Commands):
    """`hosts` gives each storage machine's rack. The hypervisor is `hv`."""

    def __init__(self, hosts, disks="a", size=256 * MIB, domain="host", monitors=("m0", "m1", "m2")):
        sh("mount -t tmpfs tmpfs /run; ip link add switch up type bridge; ip address add 192.0.2.200/24 dev switch")
        self.dir, self.addresses, self.daemons, self.running = os.path.abspath("cluster"), {}, {}, {}
        places = [word for it in monitors for word in ("--monitor", self.machine(it))]
        self.run("init", "--dir", self.dir, "--failure-domain", domain, "--state-dir", os.path.abspath("state"), *places)
        for number, machine in enumerate(monitors):
            sh(f"install -m 640 -t {machine} cluster/monitors/monitor-{number}/*")
            self.daemons[f"monitor-{number}"] = (machine, "monitor")
            self.start(f"monitor-{number}")
        assert until(self.status, 40), "the monitors did not answer"
        self.token = self.run("token", "node").strip()
        for host, rack in hosts.items():
            for disk in disks:
                self.join(host, rack, disk, size)
        self.add_gateway("hv")
        assert self.until_clean(), "the cluster did not become clean"

    def machine(self, name):
        if name not in self.addresses:
            self.addresses[name] = address = f"192.0.2.{len(self.addresses) + 1}"
            sh(
                f"mkdir {name}; ip netns add {name}; ip link add p{name} up master switch type veth peer name eth0 netns {name};"
                f"ip -n {name} address add {address}/24 dev eth0; ip -n {name} link set eth0 up; ip -n {name} link set lo up"
            )
        return self.addresses[name]

    def join(self, host, rack, disk, size):
        self.machine(host)
        sh(f"truncate -s {size} {host}/{disk}")
        self.run(
            "join",
            self.token,
            "--config-dir",
            host,
            "--disk",
            f"{host}/{disk}",
            "--sparse",
            "--host",
            host,
            *(["--rack", rack] if rack else []),
            on=host,
        )
        self.enlist(f"{host}-{disk}", host, "node")

    def add_gateway(self, host):
        self.machine(host)
        self.run("join", self.run("token", "gateway").strip(), "--config-dir", host, "--name", host, on=host)
        self.enlist(host, host, "gateway")

    def enlist(self, name, host, role):
        self.daemons[name] = (host, role)
        self.edit(name, lambda text: "never-poll = true\n" + text.replace("never-poll = false\n", ""))
        self.start(name)

    def edit(self, name, change):
        text = change(open(path := f"{self.daemons[name][0]}/{name}.toml").read())
        open(path, "w").write(text)

    def start(self, *names):
        for name in names:
            host, role = self.daemons[name]
            self.running[name] = spawn(name, "nsenter", f"--net=/run/netns/{host}", BALLAST, "daemon", role, f"{host}/{name}.toml")

    def terminate(self, *names, number=signal.SIGTERM):
        for name in names:
            self.running[name].send_signal(number)
        for name in names:
            self.running[name].wait(40)

    def kill(self, *names):
        self.terminate(*names, number=signal.SIGKILL)

    def attempt(self, *words, timeout=100, on=None):
        enter = ["nsenter", f"--net=/run/netns/{on}"] if on else []
        return call("timeout", timeout, *enter, BALLAST, "--cluster", self.dir, *words, timeout=None)

    def show(self, line, **more):
        done = self.attempt(*line.split(), **more)
        print(f"$ ballast {line}   [exit {done.returncode}]\n{done.stdout}{done.stderr}".rstrip())
        return done

    def until_clean(self, seconds=60):
        return self.until(lambda it: 0 < it["groups"]["clean"] == it["groups"]["total"] and it["gateways"], seconds)

    def open(self, name, gateway="hv"):
        handle = nbd.NBD()
        handle.set_export_name(name)
        handle.connect_unix(f"{gateway}/nbd.sock")
        return handle

    def write(self, name, offset, data):
        super().write(name, offset, data, piece=MIB)
