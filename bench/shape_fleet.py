"""The fleet of `bench/shape`: its racks and hosts, its volumes, and what can be done to its processes."""

import argparse
import json
import math
import os
import re
import signal
import subprocess
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from typing import Any

from clusters import run, wait_for
from fleets import is_running, mebibytes

Process = dict[str, Any]

# One process may not have a connection to every volume, so each load takes a share of the gateways.
LOADS = 10
ROLES = ("node", "gateway", "monitor")
UPSETS = {"elected": r": leading term", "down": r": Down ", "sidelined": r": Sidelined ", "closings": r"links closed"}


class Shape:
    def __init__(self, folder: Path, options: argparse.Namespace) -> None:
        self.folder, self.options, self.cluster = folder, options, folder / "cluster"
        self.nodes, self.gateways = (round(count * options.share) for count in (1500, 1000))
        # The target has hosts of 20 and racks of 80. A small share keeps about twelve racks, of one host each.
        self.host_size = min(20, math.ceil(self.nodes / 12))
        hosts = math.ceil(self.nodes / self.host_size)
        self.racks = hosts if hosts < 48 else math.ceil(hosts / 4)
        self.logged: Counter[str] = Counter()
        self.listing: list[Process] = []
        self.children: list[subprocess.Popen[bytes]] = []

    def launch(self) -> float:
        """Returns when that was, by the monotonic clock."""
        options, began = self.options, time.monotonic()
        words = ["--nodes", self.nodes, "--gateways", self.gateways, "--racks", self.racks, "--nodes-per-host", self.host_size]
        # On one machine, a thread that polls takes its core from another daemon.
        words += ["--disk-size", options.disk_size, "--sparse", "--faults", "--never-poll"]
        words += ["--lanes", options.lanes] if options.lanes else []
        words += ["--crew", options.crew] if options.crew else []
        (self.cluster / "cluster.json").unlink(missing_ok=True)
        self.spawn([options.ballast, "up", "--dir", self.cluster, *words])
        return began

    def spawn(self, argv: list[Any]) -> int:
        with open(self.folder / "output.log", "a") as log:
            self.children.append(subprocess.Popen(list(map(str, argv)), stdin=subprocess.DEVNULL, stdout=log, stderr=log))
        return self.children[-1].pid

    def wait_until_announced(self) -> None:
        listing, up = self.cluster / "cluster.json", self.children[-1]
        with suppress(TimeoutError):
            wait_for("ballast up", lambda: listing.exists() or up.poll() is not None, self.options.patience)
        if not listing.exists():
            sys.exit(f"NOT serving: {(self.folder / 'output.log').read_text().splitlines()[-1:]}; {self.upsets()}")
        self.listing = json.loads(listing.read_text())["processes"]
        self.level(self.processes("gateway"))

    def level(self, processes: list[Process]) -> None:
        """`ballast up` lowers a crowd of nodes. A thousand gateways above them would starve those that they wait for."""
        level = max(os.getpriority(os.PRIO_PROCESS, it["pid"]) for it in self.processes("node") if is_running(it["pid"]))
        for process in processes:
            with suppress(OSError):
                for thread in os.listdir(f"/proc/{process['pid']}/task"):
                    os.setpriority(os.PRIO_PROCESS, int(thread), level)

    def narrow_monitors(self, mbit: int) -> None:
        """Limits what each monitor can send. Raft passes the queue, as a thin flow does at a fair switch."""
        commands = ["tc qdisc add dev lo clsact"]
        commands += ["tc filter add dev lo ingress prio 1 protocol ip u32 match ip dst 127.1.0.0/24 classid 1:1"]
        for it in (1, 2, 3):
            commands += [
                f"ip link add link{it} txqueuelen 1000 up type ifb",
                f"tc qdisc add dev link{it} root tbf rate {mbit}mbit burst {max(80_000, mbit * 250)} limit {mbit * 2500}",
                f"tc filter add dev lo ingress prio 2 protocol ip u32 match ip src 127.1.0.{it} action mirred egress redirect dev link{it}",
            ]
        for command in commands:
            run(*command.split())

    def ask(self, *words: Any) -> Any:
        return json.loads(run(self.options.ballast, "--cluster", self.cluster, *words, "--json"))

    def processes(self, role: str) -> list[Process]:
        return [it for it in self.listing if it["role"] == role]

    def host(self, number: int) -> list[Process]:
        return self.processes("node")[number * self.host_size :][: self.host_size]

    def hosts(self) -> list[list[Process]]:
        return [self.host(it) for it in range(math.ceil(self.nodes / self.host_size))]

    def rack(self, number: int) -> list[Process]:
        return [node for host in self.hosts()[number :: self.racks] for node in host]

    def leader(self) -> Process:
        name = next(it["name"] for it in self.ask("status")["monitors"] if it["state"] == "leader")
        return next(it for it in self.listing if it["name"] == name)

    def part(self, number: int) -> list[Process]:
        return self.processes("gateway")[number::LOADS]

    def volumes(self) -> dict[str, list[str]]:
        """Those of each gateway, by its URI, as `ballast bench` deals them out."""
        parts = [self.part(it) for it in range(LOADS)]
        return {
            gateway["nbd"]: [f"{part[0]['name']}-{it}" for it in range(place, self.options.open * len(part), len(part))]
            for part in parts
            for place, gateway in enumerate(part)
        }

    def create(self, names: list[str]) -> None:
        for first in range(0, len(names), 1000):
            self.ask("volume", "create", *names[first : first + 1000], "--size", self.options.size)

    def signal(self, processes: list[Process], number: signal.Signals) -> None:
        for pid in {it["pid"] for it in processes}:
            with suppress(ProcessLookupError):
                os.kill(pid, number)

    def start_again(self, processes: list[Process]) -> None:
        """The nodes of a crew have one process."""
        pids = {argv: self.spawn(list(argv)) for argv in dict.fromkeys(tuple(it["argv"]) for it in processes)}
        for process in processes:
            process["pid"] = pids[tuple(process["argv"])]
        self.level([it for it in processes if it["role"] != "monitor"])

    def cut_power(self) -> None:
        """All are stopped first, so that none sees another die."""
        everyone = [*self.listing, *({"pid": it.pid} for it in self.children if it.poll() is None)]
        for number in (signal.SIGSTOP, signal.SIGKILL):
            self.signal(everyone, number)
        wait_for("the daemons to die", lambda: not any(is_running(it["pid"]) for it in everyone))

    def upsets(self) -> str:
        """What the monitors have logged since the last look. It needs no answer from them."""
        logs = "".join(it.read_text() for it in self.cluster.glob("logs/monitor-*.log"))
        before, self.logged = self.logged, Counter({what: len(re.findall(pattern, logs)) for what, pattern in UPSETS.items()})
        return ", ".join(f"{count} {what}" for what, count in (self.logged - before).items()) or "no upset"

    def memory(self) -> str:
        largest = {role: max(mebibytes(it) for it in self.processes(role) if is_running(it["pid"])) for role in ROLES}
        return "peak MiB: " + ", ".join(f"{role} {size:.0f}" for role, size in largest.items())
