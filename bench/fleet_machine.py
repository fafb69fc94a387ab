"""One machine of `bench/fleet`: its daemons, the faults that it can give them, and what they use."""

import json
import os
import re
import socket
import subprocess
import time
import urllib.request
from collections import Counter
from contextlib import suppress
from pathlib import Path

from clusters import run, side_by_side, wait_for
from fleets import cpu_seconds, mebibytes

MONITORS = 3
FIRST_NODE_PORT, FIRST_NBD_PORT, FIRST_METRICS_PORT = 9000, 10809, 13000
COUNTERS = "datagrams_sent|datagrams_resent|probes|messages_dropped|key_handshakes|gateway_retries|gateway_hedges"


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
        """Starts this machine's daemons, joining those that are new."""
        options = self.options
        self.work.mkdir(parents=True, exist_ok=True)
        if self.is_monitor:
            name = f"monitor-{self.index}"
            for file in (options.dir / "monitors" / name).iterdir():
                (self.work / file.name).write_bytes(file.read_bytes())
            set_keys(self.work / f"{name}.toml", state=str(self.work / "state"))
            return self.launch([name])
        wait_for("the monitors", lambda: self.ask("config", "show") or time.sleep(1))
        nodes = [f"node-{self.index}-{number}" for number in range(options.nodes)]
        gateways = [f"gateway-{self.index}-{number}" for number in range(options.gateways)]
        for role, names in (("node", nodes), ("gateway", gateways)):
            new = [name for name in names if not (self.work / f"{name}.toml").exists()]
            token = new and self.ballast("token", role, "--uses", len(new)).split()[0]
            for name in new:
                self.join(token, role, name, [*nodes, *gateways].index(name))
        self.launch([*nodes, *gateways])

    def join(self, token, role, name, place):
        arguments, keys = [], {"metrics": f"127.0.0.1:{FIRST_METRICS_PORT + place}"}
        if role == "node":
            disk = self.work / f"{name}.raw"
            with open(disk, "a") as file:
                file.truncate(self.options.disk_mib << 20)
            arguments = ["--disk", disk, "--host", self.host, "--address", self.options.address, *self.options.rest]
            # `join` has ports for only a hundred daemons.
            keys.update(faults=str(self.work / f"{name}.fault"), listen=f"{self.options.address}:{FIRST_NODE_PORT + place}")
        else:
            keys.update(nbd=self.nbd_uri(name).removeprefix("nbd://"), nbd_socket=None, vhost=None, lanes=self.options.lanes)
        run(self.options.ballast, "join", token, "--name", name, "--config-dir", self.work, *arguments)
        set_keys(self.work / f"{name}.toml", **keys)

    def launch(self, names):
        for name in names:
            with open(self.work / f"{name}.log", "a") as log:
                argv = [self.options.ballast, "daemon", name.partition("-")[0], self.work / f"{name}.toml"]
                daemon = subprocess.Popen(argv, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
            (self.work / f"{name}.pid").write_text(str(daemon.pid))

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

    def usage(self):
        """What has been used so far: packets, and processor time in µs, by role and in all."""
        used = Counter()
        if self.options.interface:
            used["packets"] = int(Path(f"/sys/class/net/{self.options.interface}/statistics/tx_packets").read_text())
        for role in ("node", "gateway", "monitor"):
            for name in self.daemons(role):
                with suppress(OSError):
                    used[f"{role}_us"] += 1e6 * cpu_seconds(self.process(name))
        ticks = [int(word) * 1e6 / os.sysconf("SC_CLK_TCK") for word in Path("/proc/stat").read_text().split()[1:9]]
        used.update(machine_us=sum(ticks[:3] + ticks[5:7]), stolen_us=ticks[7])
        return used

    def counters(self):
        """The transport's counters, summed over the daemons."""

        def scrape(name):
            address = re.search('(?m)^metrics = "(.*)"', (self.work / f"{name}.toml").read_text())[1]
            counts = Counter()
            with suppress(OSError), urllib.request.urlopen(f"http://{address}/metrics", timeout=2) as page:
                for counter, count in re.findall(rf"(?m)^ballast_({COUNTERS})_total\S* (\d+)$", page.read().decode()):
                    counts[counter] += int(count)
            return counts

        return sum(side_by_side(scrape, self.daemons("node") + self.daemons("gateway")), Counter())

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
