"""A busy cluster and its tenants. Every disk is a faultdisk, which sets its speed, so the disks and not the processors set its peak."""

import json
import os
import random
import subprocess
import threading
from contextlib import suppress
from pathlib import Path

import rig
from rig import DIR, GIB, MIB, Failed, blank_disks, eventually, fault_disk, now, say, sh, sleep, verdict

env = os.environ.get
CHUNK, rng = 4 * MIB, random.Random(env("SEED"))


def show(s):
    return (
        f"{s['per_s']}/s p50 {s['p50']} p99 {s['p99']} (reads {s['read_p99']}) longest {max(s['max_write'], s['max_read'])} ms, "
        f"generator late {s['own_late']}"
        + (f", errors {s['errors']}" if s["errors"] else "")
    )


class Tenants:
    """See load.cc."""

    def __init__(self, c, volumes, size, prefix="v", writes=0.5, depth=128, chunks="-", create=True, fill=True):
        names = [f"{prefix}{i}" for i in range(volumes)]
        [c.run("volume", "create", n, "--size", size * (16 if chunks == "spread" else 1)) for n in names if create]
        self.lock, self.log = threading.Lock(), DIR / f"tenants-{prefix}.log"
        ports = [g.nbd.rsplit(":")[-1] for g in c.gateways]
        argv = [
            DIR / "load",
            size // 4096,
            writes,
            depth,
            rng.getrandbits(30),
            chunks,
            *(f"{ports[i % len(ports)]}:{n}" for i, n in enumerate(names)),
        ]
        self.process = subprocess.Popen(
            list(map(str, argv)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=open(self.log, "w"), text=True
        )
        if not self.process.stdout.readline():
            raise Failed(self.log.read_text())
        c.tenants.append(self)
        if fill:
            self("fill")

    def __call__(self, *words):
        with self.lock:
            self.process.stdin.write(" ".join(map(str, words)) + "\n"), self.process.stdin.flush()
            return json.loads(self.process.stdout.readline())

    def window(self, seconds):
        start = now()
        sleep(seconds + 0.2)
        return self("stats", start, start + seconds)

    def peak(self, seconds=8, depth=256):
        self("closed", depth), sleep(2)
        result = self.window(seconds)
        self("rate", 0), say("peak:", show(result))
        eventually(lambda: not self("now")["open"], 10)
        return result["per_s"]


def group_of(volume, index, groups):
    m = (1 << 64) - 1
    x = (volume << 32 | volume >> 32) & m ^ index
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9 & m
    x = (x ^ x >> 27) * 0x94D049BB133111EB & m
    return (x ^ x >> 31) % groups


class Cluster(rig.Cluster):
    command_seconds = 30

    def __init__(self, nodes=9, size=4 * GIB, mib=100, operations=1000, ms=0.5):
        """From its first moment every disk does so many MiB and operations in a second, and adds so many milliseconds to each."""
        self.tenants, self.timeline, self.ms = [], [], ms
        sh(f"g++ -O2 -std=c++20 -o {DIR}/load {Path(__file__).parent}/load.cc")
        folders = [fault_disk(it) for it in blank_disks(nodes, size)]
        for folder in folders:
            [(folder / "ctl").write_text(line) for line in (f"limit {mib} {env('OPS', operations)}\n", f"slow {ms} {ms} 1\n")]
        # The disks are new, and too slow to be read through.
        super().__init__(1, 1, nodes, "--force", disks=[it / "disk" for it in folders], patience=60)
        self.timeline.append((now(), self.json("status")))
        threading.Thread(target=self.watch, daemon=True).start()

    def order(self, node, *words):
        Path(self.all[node]["disk"]).with_name("ctl").write_text(" ".join(map(str, words)) + "\n")

    def delay(self, node, ms, write_ms=None, part=1):
        self.order(node, "slow", ms, ms if write_ms is None else write_ms, part)

    def counters(self, node):
        return {k: int(v) for k, v in map(str.split, Path(node.disk).with_name("ctl").read_text().splitlines())}

    def counts(self, what):
        return {n["name"]: n[what] for n in self.last["nodes"] if n[what]}

    def about(self, node):
        return next(n for n in self.last["nodes"] if n["name"] == node.name)

    def is_clean(self):
        return (g := self.last["groups"])["clean"] == g["total"] and not g["moving"]

    last = property(lambda self: self.timeline[-1][1])

    def speed(self, mib, operations, ms):
        """Makes every disk one of this kind."""
        self.ms = ms
        for node in self.nodes:
            self.order(node, "limit", mib, operations), self.delay(node, ms)

    def cold(self, groups, size, name="cold"):
        """Gives each of these groups so many more bytes, by filling only those chunks of a thin volume that hash to it."""
        total = self.last["groups"]["total"]
        self.run("volume", "create", name + "0", "--size", "4T")
        seen = [self.json("volume", "locate", name + "0", i * CHUNK)["group"] for i in range(5)]
        volume = next(v for v in range(100000) if [group_of(v, i, total) for i in range(5)] == seen)
        count = size // CHUNK
        chunks = [
            c for g in groups for c in [i * CHUNK for i in range(2 * (count + 20) * total) if group_of(volume, i, total) == g][:count]
        ]
        (DIR / name).write_text("\n".join(map(str, chunks)))
        return Tenants(self, 1, len(chunks) * CHUNK, prefix=name, chunks=DIR / name, create=False)

    def watch(self):
        while True:
            sleep(0.5)
            with suppress(Failed, subprocess.TimeoutExpired):
                asked = now()
                self.timeline.append((asked, self.json("status")))

    def line(self):
        s = self.last
        g, out = s["groups"], {k: [n["name"][5:] for n in s["nodes"] if n["state"] == k] for k in ("lagging", "sidelined", "down")}
        return (
            f"clean {g['clean']}/{g['total']} one {g['one_copy']} stalled {g['stalled']} moving {g['moving']} copied "
            f"{s['bytes_copied'] // MIB}M "
            f"lags {sum(n['times_lagging'] for n in s['nodes'])} " + " ".join(f"{k} {','.join(v)}" for k, v in out.items() if v)
        )

    def follow(self, tenants, seconds, step=5, stop=lambda: False):
        """Prints how things stand at each step. Returns the tenants' figures for the whole time."""
        start = now()
        while now() < start + seconds - 0.5:
            figures = tenants.window(min(step, start + seconds - now()) - 0.2)
            say(self.line(), "|", show(figures))
            if stop():
                break
        return tenants("stats", start, now() - 0.2)

    def check(self, sweep=True):
        """Makes the disks fast, reads every block back, and checks the record. Returns what is wrong."""
        self.speed(0, 0, 0)
        wrong = []
        for t in self.tenants:
            t("rate", 0)
        for t in self.tenants:
            if eventually(lambda: not t("now")["open"], 30) and sweep:
                t("sweep")
            verdict = t("check")
            say("record:", verdict, t.log.read_text()[:1000])
            wrong += [
                k
                for k in ("not_linearizable", "wrong_bytes", "failed_writes_read", "errors_on_overwrite", "broken", "unanswered")
                if verdict[k]
            ]
        wrong += [f"{p} ended by itself" for p in self.all if p not in self.stopped and not self.is_alive(p)]
        return wrong + [
            f"a panic in {f.name}" for f in [*(self.dir / "logs").glob("*"), *DIR.glob("*.log")] if b"panicked" in f.read_bytes()
        ]


def play(function, **layout):
    """The function is given a cluster, and returns whether the bug showed, and the last line."""
    c = Cluster(**layout)
    is_there, line = function(c)
    say("sidelined:", c.counts("times_sidelined"), "lags:", c.counts("times_lagging"))
    wrong = c.check()
    verdict(is_there or wrong, line + (f" ALSO WRONG: {wrong}" if wrong else ""))


def busy(c, tenants, part):
    """Loads the cluster to this part of its peak. Returns the peak."""
    eventually(c.is_clean, 20), sleep(2)
    peak = tenants.peak(6)
    tenants("rate", peak * part), sleep(5)
    return peak


def verdicts(c):
    return [" ".join(line.split()[2:]) for line in c.run("events").splitlines() if line.split()[1:2] == ["sidelined"]]
