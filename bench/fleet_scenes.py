"""What `bench/fleet` can play. Every machine runs the same scene at the same time, and finds its own part in it."""

import json
import os
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from signal import SIGCONT, SIGKILL, SIGSTOP

import meters
from clusters import run, wait_for
from fleet_load import Load
from fleet_machine import MONITORS

WARM_UP = 2
# The floor runs alone for so long before each scene, at the scene's rate. It needs two more seconds to end.
FLOOR_SECONDS = 5
# Beside the scene it runs at this rate, which costs little and meets the same starved machines.
LIGHT_RATE = 100
SICK = "slow 50 50 1"


def sleep_until(moment):
    time.sleep(max(0, moment - time.time()))


@dataclass
class Kind:
    about: str
    # It runs beside the load on every storage machine. Without one there is no healthy window.
    incident: object = None
    words: tuple = ()
    # How many machines are struck. Their own tenants are reported apart.
    victims: int = 0


class Scene:
    def __init__(self, machine, text, at, loads):
        """`loads` has the generators that earlier scenes have left open, by their volumes' prefix."""
        self.machine, self.options, self.loads = machine, machine.options, loads
        self.at, self.start = at, at + FLOOR_SECONDS + 2
        self.name, rate, seconds = text.split(":")
        self.kind, self.rate, self.seconds = SCENES[self.name], int(rate), int(seconds)
        self.onset = self.start + WARM_UP + (self.options.healthy if self.kind.incident else 0)
        self.end = self.onset + self.seconds
        self.storage_machines = len(self.options.peers) - MONITORS
        self.from_last = len(self.options.peers) - 1 - machine.index
        self.nodes, self.gateways = machine.daemons("node"), machine.daemons("gateway")

    def play(self):
        machine = self.machine
        machine.memory()
        parts = {"used": self.usage_each_second}
        if machine.index == 0:
            parts.update(polls=self.polls)
        if machine.is_monitor and self.name == "leader":
            parts.update(incident=self.lose_leader)
        if not machine.is_monitor:
            parts.update(load=self.tenants, floors=self.floors)
            if self.kind.incident:
                parts.update(incident=lambda: self.kind.incident(self))
        with ThreadPoolExecutor(len(parts)) as pool:
            record = dict(zip(parts, pool.map(lambda part: part(), parts.values()), strict=True))
        if machine.index == 0:
            record["events"] = [it for it in machine.ask("events") or [] if it["unix_ms"] >= 1000 * self.start]
        record.update(scene=self.name, rate=self.rate, seconds=self.seconds, start=self.start, onset=self.onset)
        record.update(index=machine.index, is_victim=self.from_last < self.kind.victims)
        return {**record, "mib": machine.memory()}

    def load(self, prefix, gateways, volumes, size, *words):
        """Loads this machine's volumes of that prefix. They are made and opened if need be, and stay open."""
        prefix, uris = f"{self.machine.host}-{prefix}-{size}", list(map(self.machine.nbd_uri, gateways))
        wait_for("the volumes", lambda: self.machine.create(prefix, [f"{prefix}-{it}" for it in range(volumes)], size))
        if prefix in self.loads and not self.loads[prefix].can_go_on(uris):
            self.loads.pop(prefix).close()
        if prefix not in self.loads:
            self.loads[prefix] = Load(self.options.ballast, uris, prefix, volumes, size)
        report = self.loads[prefix].run("--seed", self.start + self.machine.index, *words)
        if "error" in report:
            return report
        keys = ("count", "p50_ms", "p99_ms", "max_ms")
        report["timeline"] = [[round(window["all"][key], 1) for key in keys] for window in report["timeline"]]
        for part in (report, report["incident"] or {}, (report["incident"] or {}).get("healthy", {})):
            part.pop("volumes", None)
        return {**report, "ended": time.time()}

    def tenants(self):
        gateways = [it for it in self.gateways if self.name != "restart" or it not in self.tenth_of_gateways()]
        if not (self.rate and gateways):
            return None
        words = ["--peak" if self.name == "peak" else "--rate", self.rate, *self.kind.words, *self.options.rest]
        words += ["--start-at", self.start, "--warm-up", f"{WARM_UP}s", "--duration", f"{self.seconds}s"]
        if self.kind.incident:
            words += ["--healthy", f"{self.options.healthy}s", "--at", "0s sh true"]
        return self.load("main", gateways, self.options.open * len(gateways), self.options.size, *words)

    def usage_each_second(self):
        looks = []
        for moment in (self.onset, self.end):
            sleep_until(moment)
            looks.append(self.machine.look([it.process.pid for it in list(self.loads.values())]))
        (before, sent_before), (after, sent_after) = looks
        threads = [cores for (role, _), cores in meters.each_rate(before, after).items() if role == "monitor"]
        return {**meters.rates(before, after), "busiest": max(threads, default=0), "messages": meters.rates(sent_before, sent_after)}

    def floors(self):
        def floor(start, seconds, rate):
            words = ["--index", self.machine.index - MONITORS, "--start-at", start, "--seconds", seconds, "--rate", rate]
            try:
                return json.loads(run(self.options.floor, *words, *self.options.peers[MONITORS:]))
            except RuntimeError as error:
                return {"error": str(error)[-200:]}

        alone = floor(self.at, FLOOR_SECONDS, self.rate) if self.rate and self.name != "peak" else None
        return {"alone": alone, "beside": floor(self.onset, self.seconds, LIGHT_RATE)}

    def polls(self):
        sleep_until(self.start)
        polls = []
        while time.time() < self.end:
            if status := self.machine.ask("status"):
                nodes, monitors = status["nodes"], status["monitors"]
                polls.append({
                    "at": round(time.time() - self.onset, 2),
                    **status["groups"],
                    **{key: status[key] for key in ("epoch", "bytes_copied")},
                    "lags": sum(it.get("times_lagging", 0) for it in nodes),
                    "out": [f"{it['name']} {it['state']}" for it in nodes if it["state"] != "up"][:30],
                    "leader": next((it["name"] for it in monitors if it["state"] == "leader"), None),
                })
            time.sleep(random.uniform(0.5, 1.5))
        return polls

    def tenth_of_gateways(self):
        first = self.machine.index * len(self.gateways)
        return [it for number, it in enumerate(self.gateways, first) if number % 10 == 0]

    def slow_disks(self, nodes):
        sleep_until(self.onset)
        self.machine.order_disks(nodes, SICK)
        sleep_until(self.end)
        self.machine.order_disks(nodes, "heal")

    def sick(self):
        self.slow_disks(self.nodes[:1] if self.from_last == 0 else [])

    def slow_host(self):
        self.slow_disks(self.nodes if self.from_last == 0 else [])

    def starved(self):
        if self.from_last < 2:
            sleep_until(self.onset)
            spin = ["timeout", str(self.seconds), "nice", "-n", "-10", "sh", "-c", "while :; do :; done"]
            for spinner in [subprocess.Popen(spin) for _ in range(os.cpu_count())]:
                spinner.wait()

    def stalls(self):
        sick = self.nodes[:1] if self.from_last < 5 else []
        steps = [(self.onset, sick, SICK), (self.end, sick, "heal")]
        for node in self.nodes[len(sick) :]:
            moment = self.onset
            while (moment := moment + random.expovariate(0.003 / 0.155)) < self.end:
                steps += [(moment, [node], "stall"), (moment := moment + random.uniform(0.01, 0.3), [node], "heal")]
        for moment, nodes, order in sorted(steps):
            sleep_until(moment)
            self.machine.order_disks(nodes, order)

    def absence(self, nodes, killed, back):
        if self.from_last == 0:
            sleep_until(killed)
            self.machine.signal(nodes, SIGKILL)
            sleep_until(back)
            self.machine.launch(nodes)

    def reboot(self):
        self.absence(self.nodes[:20], self.onset, self.onset + 2)

    def come_back(self):
        self.absence(self.nodes[:80], self.start - 3, self.onset)

    def silence(self):
        if self.from_last == 0:
            sleep_until(self.onset)
            self.machine.signal(self.nodes, SIGSTOP)
            self.absence(self.nodes, self.onset + 5, self.onset + 6)

    def pause(self):
        if self.from_last == 0:
            sleep_until(self.onset)
            self.machine.signal(self.nodes[:1], SIGSTOP)
            sleep_until(self.onset + 5)
            self.machine.signal(self.nodes[:1], SIGCONT)

    def lose_leader(self):
        sleep_until(self.onset - 2)
        own = self.machine.daemons("monitor")
        monitors = (self.machine.ask("status") or {}).get("monitors", [])
        if any(it["name"] in own and it["state"] == "leader" for it in monitors):
            sleep_until(self.onset)
            self.machine.signal(own, SIGSTOP)
            sleep_until(self.onset + 5)
            self.machine.signal(own, SIGKILL)
            time.sleep(0.1)
            self.machine.launch(own)
            return {"lost": own[0]}

    def restart(self):
        if not (victims := self.tenth_of_gateways()):
            return None
        rate = max(self.rate * len(victims) // len(self.gateways), 1)
        own = ["own", victims, self.options.open * len(victims), self.options.size, "--rate", rate, "--warm-up", "0s"]
        with ThreadPoolExecutor(1) as pool:
            pool.submit(self.load, *own, "--start-at", self.start, "--duration", f"{self.end - self.start}s")
            sleep_until(self.onset)
            self.machine.signal(victims, SIGKILL)
            time.sleep(0.1)
            self.machine.launch(victims)
            time.sleep(1)
            # Its connections have gone with their gateways.
            self.loads = {prefix: it for prefix, it in self.loads.items() if "-own-" not in prefix}
            report = self.load(*own, "--duration", "2s")
        return {"own_max_ms": report["all"]["max_ms"], "own_back_s": report["ended"] - 2 - self.onset} if "all" in report else report

    def rebuild(self):
        if self.from_last == 0:
            self.machine.ballast("config", "set", "rebuild-after", "1s")
            sleep_until(self.onset)
            self.machine.signal(self.nodes, SIGKILL)
            sleep_until(self.end)
            self.machine.ballast("config", "set", "rebuild-after", "10m")

    def drain(self):
        if self.from_last < self.storage_machines // 10:
            sleep_until(self.onset + self.seconds * self.from_last / (self.storage_machines // 10))
            for node in self.nodes:
                self.machine.ballast("node", "drain", node)

    def flood(self, sizes="4K", depth=64):
        if self.from_last < 2:
            words = ["--peak", depth, "--sizes", sizes, "--writes", 100, "--skew", 0, "--warm-up", "0s", "--start-at", self.onset]
            report = self.load("flood", self.gateways[:1], 2, "128M", *words, "--duration", f"{self.seconds}s")
            return {"flood_each_second": report["achieved"], "flood_max_ms": report["all"]["max_ms"]}

    def large_flood(self):
        return self.flood("1M", 8)

    def snapshot(self):
        if self.from_last != 0:
            return None
        volume = f"{self.machine.host}-large-1G-0"
        wait_for("the volume", lambda: self.machine.create(f"{self.machine.host}-large-1G", [volume], "1T"))
        words = ["--rate", 1000, "--start-at", self.start, "--warm-up", f"{WARM_UP}s", "--at", "0s sh true"]
        words += ["--healthy", f"{self.options.healthy}s", "--duration", f"{self.seconds}s"]
        with ThreadPoolExecutor(1) as pool:
            load, times = pool.submit(self.load, "large", self.gateways[:1], 1, "1G", *words), []
            for moment in range(self.onset, self.end - 1):
                sleep_until(moment + 0.1)
                began = time.perf_counter()
                self.machine.ballast("snapshot", "create", f"{volume}@s{moment}")
                times.append(round(1000 * (time.perf_counter() - began), 1))
        report = load.result()
        return {"snapshot_ms": times, "own": report["all"], "own_healthy": report["incident"]["healthy"]["all"]}


BURSTS = ("--batch", 16)
SCENES = {
    "fill": Kind("the volumes are written whole before the scene begins", words=("--prefill",)),
    "calm": Kind("no fault"),
    "reads": Kind("no fault, and only reads, evenly spread", words=("--writes", 0, "--offset-skew", 0)),
    "peak": Kind("a closed loop"),
    "sick": Kind("one disk is 50 ms slow", Scene.sick),
    "slow-host": Kind("so are all of one machine's", Scene.slow_host, victims=1),
    "starved": Kind("two machines are starved of processor time", Scene.starved, victims=2),
    "stalls": Kind("every disk stalls 0.3% of the time, for 10 to 300 ms, and five are sick", Scene.stalls),
    "stalls-bursts": Kind("the same, and writes come 16 at a time", Scene.stalls, BURSTS),
    "pause": Kind("one node is paused for 5 s, with its crew", Scene.pause),
    "reboot": Kind("20 nodes of one machine are killed, and start again after 2 s", Scene.reboot),
    "silence": Kind("one machine's nodes fall silent, and start again after 6 s", Scene.silence, victims=1),
    "leader": Kind("the leading monitor falls silent, and starts again after 5 s", lambda _: None),
    "outside": Kind("the last machine is given a fault from outside", lambda _: None, victims=1),
    "come-back": Kind("80 nodes of one machine start again together", Scene.come_back),
    "restart": Kind("a tenth of the gateways are killed and started again", Scene.restart),
    "rebuild": Kind("one machine's nodes die for good, and are rebuilt", Scene.rebuild, victims=1),
    "drain": Kind("a tenth of the machines are drained, one after another", Scene.drain),
    "flood": Kind("four volumes flood with small writes", Scene.flood),
    "large-flood": Kind("four volumes flood with writes of 1 MiB", Scene.large_flood),
    "snapshot": Kind("a volume of 1 TiB that is under load has a snapshot taken each second", Scene.snapshot),
}
