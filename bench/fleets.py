"""A large cluster on this machine, as the scale benchmarks drive it and look at it from outside."""

import json
import os
import signal
import time
from pathlib import Path

from clusters import Ballast, run, wait_for

ROOT = Path(__file__).resolve().parent.parent
CHUNK = 4 << 20
VERDICTS = ("down", "sidelined", "cut")


class Fleet(Ballast):
    def __init__(self, folder, program, *arguments):
        super().__init__(folder, [], program, [*arguments, "--any-ports", "--sparse", "--faults"])

    def ballast(self, *words):
        return run(self.program, "--cluster", self.cluster, *words)

    def ask(self, *words):
        return json.loads(self.ballast(*words, "--json"))

    def processes(self, role):
        listing = json.loads((self.cluster / "cluster.json").read_text())["processes"]
        return [process for process in listing if process["role"] == role]

    def uri(self, volume):
        return f"{self.processes('gateway')[0]['nbd']}/{volume}"

    def leader(self):
        name = next(it["name"] for it in self.ask("status")["monitors"] if it["state"] == "leader")
        return next(it for it in self.processes("monitor") if it["name"] == name)

    def verdicts(self, since_ms=0):
        return [it for it in self.ask("events") if it["kind"] in VERDICTS and it["unix_ms"] >= since_ms]

    def incident(self, steps, *arguments):
        """Runs `ballast bench`. Returns its report, and the verdicts with their delays from the onset."""
        clock = self.folder / "onset"
        steps = [f"0s sh date +%s%3N > {clock}", *steps]
        report = self.ask("bench", *[word for step in steps for word in ("--at", step)], *arguments)
        onset = int(clock.read_text())
        return report, [{**it, "after_ms": it["unix_ms"] - onset} for it in self.verdicts(onset)]

    def wait_until_clean(self):
        def is_clean():
            groups = self.ask("status")["groups"]
            return groups["clean"] == groups["total"]

        wait_for("every group to be clean", is_clean)

    def cut_power(self):
        os.killpg(self.children[0].pid, signal.SIGKILL)
        self.children.pop().wait()
        wait_for("the daemons to die", lambda: not any(map(is_running, self.daemons)))
        (self.cluster / "cluster.json").unlink()


def is_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return False


def mebibytes(process, field="VmHWM"):
    lines = Path(f"/proc/{process['pid']}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(field)) / 1024


def cpu_seconds(process):
    fields = Path(f"/proc/{process['pid']}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def timed(work, *arguments):
    start = time.monotonic()
    work(*arguments)
    return time.monotonic() - start


def tally(verdicts):
    """Such as `3 (2 down, 1 cut)`."""
    kinds = [it["kind"] for it in verdicts]
    counts = ", ".join(f"{kinds.count(kind)} {kind}" for kind in VERDICTS if kind in kinds)
    return f"{len(kinds)} ({counts})" if kinds else "0"
