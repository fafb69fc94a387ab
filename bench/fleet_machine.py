"""One machine of `bench/fleet`: its daemons, the faults that it can give them, and what they use."""

import json
import os
import re
import socket
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import meters
from clusters import run, wait_for
from fleets import mebibytes
from guests import guests

MONITORS = 3
FIRST_NODE_PORT, FIRST_NBD_PORT, FIRST_METRICS_PORT = 9000, 10809, 13000


def set_keys(config, **keys):
    """Sets top-level keys of a daemon's TOML file. A value of None removes the key."""
    text = config.read_text()
    for key, value in keys.items():
        key = key.replace("_", "-")
        text = re.sub(f"(?m)^{key} = .*\n", "", text)
        text = text if value is None else f"{key} = {json.dumps(value)}\n{text}"
    config.write_text(text)


class Machine:
    def __init__(self, options):
        self.options, self.index, self.work = options, options.index, options.work
        self.host = f"m{self.index}"
        self.is_monitor = self.index < MONITORS

    def ballast(self, *words):
        return run(self.options.ballast, "--cluster", self.options.dir, *words)

    def ask(self, *words):
        """The answer, or None while the monitors give none."""
        with suppress(RuntimeError):
            return json.loads(self.ballast(*words, "--json"))

    def daemons(self, role):
        """The names of this machine's daemons of one role, in order."""
        names = (file.stem for file in self.work.glob(f"{role}-*.pid"))
        return sorted(names, key=lambda name: int(name.rpartition("-")[2]))

    def process(self, name):
        return {"pid": int((self.work / f"{name}.pid").read_text())}

    def nbd_uri(self, gateway):
        return f"nbd://127.0.0.1:{FIRST_NBD_PORT + int(gateway.rpartition('-')[2])}"

    def start(self):
        """Starts this machine's daemons, joining those that are new. Returns when each phase ended, in Unix time."""
        options, phases = self.options, {"began": time.time()}
        self.work.mkdir(parents=True, exist_ok=True)
        if self.is_monitor:
            name = f"monitor-{self.index}"
            for file in (options.dir / "monitors" / name).iterdir():
                (self.work / file.name).write_bytes(file.read_bytes())
            set_keys(self.work / f"{name}.toml", state=str(self.work / "state"))
            self.launch([name])
            return phases
        nodes = [f"node-{self.index}-{number}" for number in range(options.nodes)]
        gateways = [f"gateway-{self.index}-{number}" for number in range(options.gateways)]
        for role, names in (("node", nodes), ("gateway", gateways)):
            new = [name for name in names if not (self.work / f"{name}.toml").exists()]
            wait_for("the monitors", lambda: not new or self.ask("config", "show") or time.sleep(1))  # noqa: B023
            token = new and self.ballast("token", role, "--uses", len(new)).split()[0]
            for name in new:
                self.join(token, role, name, [*nodes, *gateways].index(name))
        (self.work / "crew").write_text(str(options.crew))
        self.launch([*nodes, *gateways])
        phases["launched"] = time.time()
        prefix = f"{self.host}-main-{options.size}"
        volumes = [f"{prefix}-{it}" for it in range(options.open * len(gateways))]
        wait_for("the cluster's founding", lambda: self.create(prefix, volumes, options.size), options.patience)
        phases["volumes made"] = time.time()
        with guests({self.nbd_uri(it): volumes[place :: len(gateways)] for place, it in enumerate(gateways)}, options.patience) as arrivals:
            return phases | {"refusals": arrivals.refusals} | ({} if arrivals.missing else {"every guest has read": time.time()})

    def create(self, kind, names, size):
        """Makes these volumes, unless it has before. Returns whether they are there."""
        marker = self.work / f"{kind}.created"
        for first in range(int(marker.read_text()) if marker.exists() else 0, len(names), 250):
            if self.ask("volume", "create", *names[first : first + 250], "--size", size) is None:
                time.sleep(1)
                return False
            marker.write_text(str(first + 250))
        return True

    def join(self, token, role, name, place):
        arguments, keys = [], {"metrics": f"127.0.0.1:{FIRST_METRICS_PORT + place}"}
        if role == "node":
            disk = self.work / f"{name}.raw"
            with open(disk, "a") as file:
                file.truncate(self.options.disk_mib << 20)
            arguments = ["--disk", disk, "--sparse", "--host", self.host, "--address", self.options.address, *self.options.rest]
            # `join` has ports for only a hundred daemons.
            keys.update(faults=str(self.work / f"{name}.fault"), listen=f"{self.options.address}:{FIRST_NODE_PORT + place}")
        else:
            keys.update(nbd=self.nbd_uri(name).removeprefix("nbd://"), nbd_socket=None, vhost=None, lanes=self.options.lanes)
        run(self.options.ballast, "join", token, "--name", name, "--config-dir", self.work, *arguments)
        set_keys(self.work / f"{name}.toml", **keys)

    def launch(self, names):
        for crew in dict.fromkeys(map(self.crew_of, names)):
            with open(self.work / f"{crew[0]}.log", "a") as log:
                argv = [self.options.ballast, "daemon", crew[0].partition("-")[0], *(self.work / f"{it}.toml" for it in crew)]
                daemon = subprocess.Popen(argv, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
            for name in crew:
                (self.work / f"{name}.pid").write_text(str(daemon.pid))

    def crew_of(self, name):
        """The daemons that share its process, and so any signal to it."""
        stem, _, number = name.rpartition("-")
        size = int((self.work / "crew").read_text()) if name.startswith("node") else 1
        first = int(number) // size * size
        return tuple(it for it in (f"{stem}-{first + place}" for place in range(size)) if (self.work / f"{it}.toml").exists())

    def signal(self, names, number):
        for name in names:
            with suppress(ProcessLookupError):
                os.kill(self.process(name)["pid"], number)

    def order_disks(self, nodes, order):
        for node in nodes:
            with suppress(OSError), socket.socket(socket.AF_UNIX) as link:
                link.connect(str(self.work / f"{node}.fault"))
                link.send(f"{order}\n".encode())
                link.recv(9)

    def look(self, load):
        """The usage and the messages so far. `load` has the numbers of the generators' processes."""
        usage = meters.read_machine() | meters.read_threads("load", load)
        for role in ("node", "gateway", "monitor"):
            usage |= meters.read_threads(role, [self.process(it)["pid"] for it in self.daemons(role)])
        configs = ((self.work / f"{it}.toml").read_text() for it in self.daemons("node") + self.daemons("gateway"))
        addresses = (re.search('(?m)^metrics = "(.*)"', it)[1] for it in configs)
        return usage, meters.read_messages([f"http://{it}/metrics" for it in addresses])

    def memory(self):
        """The largest daemon of each role, in MiB: now, and at its peak since this was last asked."""
        largest = {}
        for role in ("node", "gateway", "monitor"):
            for process in map(self.process, self.daemons(role)):
                with suppress(OSError, StopIteration):
                    for key, field in ((role, "VmRSS"), (f"{role}_peak", "VmHWM")):
                        largest[key] = max(largest.get(key, 0), round(mebibytes(process, field)))
                    Path(f"/proc/{process['pid']}/clear_refs").write_text("5")
        return largest
