"""The loads of `bench/shape`. They open their volumes once, begin together, and run through every phase."""

import fcntl
import json
import os
import statistics
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from itertools import accumulate, pairwise
from typing import Any

import meters
from clusters import wait_for
from meters import Reading, brief, commonest
from shape_fleet import ROLES, Shape

Report = dict[str, Any]

# The loads' clocks differ by a few milliseconds. This keeps a fault inside its phase for all of them.
MARGIN = 0.1
FIRST_SECONDS = 3
COLUMNS = "phase: p50 p99 p99.9 ms, median/worst load; max | cores: idle node gateway load, waiting; Leader, other thread | for a request"


@dataclass
class Phase:
    name: str
    seconds: int
    # It runs beside the load. What it returns is printed.
    act: Callable[[], str | None] = lambda: None


class Load:
    """One `ballast bench`, for the volumes of a tenth of the gateways."""

    def __init__(self, fleet: Shape, part: int, *words: Any) -> None:
        options, gateways = fleet.options, fleet.part(part)
        # Given the cluster, each load would list every volume and poll the status, and delete its volumes at the end.
        argv = [options.ballast, "bench", "--json", "--overwrite", *(word for it in gateways for word in ("--gateway", it["nbd"]))]
        argv += ["--prefix", gateways[0]["name"], "--volumes", options.open * len(gateways), "--size", options.size]
        argv += ["--skew", 0.7, "--threads", options.threads, "--seed", part + 1, *words]
        self.process = subprocess.Popen(list(map(str, argv)), stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)

    def report(self) -> Report:
        """A load that had a wrong answer, an error or none is a failure, though its figures are still shown."""
        output, errors = self.process.communicate()
        if not output:
            raise SystemExit(f"a load FAILED: {errors[-300:]}")
        return {**json.loads(output), "failure": errors[-300:] if self.process.returncode else None}


def look(fleet: Shape, loads: list[Load]) -> tuple[Reading, Reading]:
    """The usage and the messages so far."""
    usage = meters.read_machine() | meters.read_threads("load", [it.process.pid for it in loads])
    for role in ROLES:
        usage |= meters.read_threads(role, [it["pid"] for it in fleet.processes(role)])
    pages = ([it["metrics"] for it in fleet.processes(role)] for role in ("node", "gateway"))
    return usage, {key: count for it in pages for key, count in meters.read_messages(it).items()}


def describe_usage(before: Reading, after: Reading, rate: float) -> str:
    used = meters.rates(before, after)
    threads = [(meters.is_main(it), cores) for (role, it), cores in meters.each_rate(before, after).items() if role == "monitor"]
    orderer, other = (max((cores for is_main, cores in threads if is_main == wanted), default=0) for wanted in (True, False))
    text = "i{idle:.1f} n{node:.1f} g{gateway:.1f} l{load:.1f} w{waiting:.1f}".format_map(used) + f" L{orderer:.2f} o{other:.2f}"
    text += "".join(f" {what} {used[what]:.1f}" for what in ("stolen", "disk", "overflows") if used[what] >= 0.3)
    if not rate:
        return f"{text} | {brief(used['datagrams'])} datagrams/s"
    return f"{text} | {1e6 * (used['node'] + used['gateway']) / rate:.0f} µs {used['datagrams'] / rate:.1f} datagrams"


def describe_latency(windows: list[Report]) -> str:
    each = ([it[key] for it in windows] for key in ("p50_ms", "p99_ms", "p999_ms"))
    number = lambda it: f"{it:.2g}" if it < 10 else f"{it:.0f}"  # noqa: E731
    return " ".join(f"{number(statistics.median(it))}/{number(max(it))}" for it in each) + f" max {max(it['max_ms'] for it in windows):.0f}"


def start_together(fleet: Shape, parts: range, *words: Any) -> list[Load]:
    """Each load leaves a file once its volumes are open, and then waits for a lock."""
    began, gate = time.monotonic(), fleet.folder / "gate"
    with gate.open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        loads = [Load(fleet, it, "--before", f"sh touch {gate}.{it} && flock -s {gate} true", *words) for it in parts]
        marks = [gate.with_suffix(f".{it}") for it in parts]
        has_ended = lambda: any(it.process.poll() is not None for it in loads)  # noqa: E731
        wait_for("the loads to open their volumes", lambda: all(map(os.path.exists, marks)) or has_ended(), fleet.options.patience)
        for load in loads:
            if load.process.poll() is not None:
                load.report()
        opened, before = time.monotonic() - began, look(fleet, loads)[0]
        time.sleep(2)
        print(f"opened in {opened:.1f} s; with no load: {describe_usage(before, look(fleet, loads)[0], 0)}")
        for mark in marks:
            mark.unlink()
    return loads


def play(fleet: Shape, phases: list[Phase], parts: range, rate: float) -> bool:
    """Prints each phase's figures. Returns whether every request had its right answer."""
    onsets = [0, *accumulate(it.seconds for it in phases)]
    words = ["--rate", round(rate), "--warm-up", "0s", "--healthy", f"{FIRST_SECONDS}s", "--duration", f"{onsets[-1] + 1}s"]
    loads = start_together(fleet, parts, *words, *(word for it in onsets for word in ("--at", f"{it}s sh true")))
    phases, at = [Phase("first", FIRST_SECONDS), *phases], time.monotonic()
    looks, acts, upsets = [], [], []
    with ThreadPoolExecutor(2 * len(phases) + 1) as pool:
        for phase in phases:
            looks.append(pool.submit(look, fleet, loads))
            time.sleep(MARGIN)
            acts.append(pool.submit(phase.act))
            at += phase.seconds
            time.sleep(max(at - time.monotonic(), 0))
            upsets.append(fleet.upsets())
        looks.append(pool.submit(look, fleet, loads))
    reports = [it.report() for it in loads]
    print(COLUMNS)
    for number, (before, after) in enumerate(pairwise(it.result() for it in looks)):
        windows = [(it["stages"][number - 1] if number else it["incident"]["healthy"])["all"] for it in reports]
        served = sum(it["count"] for it in windows) / phases[number].seconds
        remarks = [it for it in (acts[number].result(), upsets[number]) if it and it != "no upset"]
        usage = describe_usage(before[0], after[0], served)
        print(f"{phases[number].name}: {describe_latency(windows)} | {usage}", *remarks, sep="; ")
        if fleet.options.kinds:
            print(f"  /s: {commonest(meters.rates(before[1], after[1]), fleet.options.kinds)}")
    failures = [it["failure"] for it in reports if it["failure"]]
    answers = sum(it["all"]["count"] + it["incident"]["healthy"]["all"]["count"] for it in reports)
    print(f"FAILED: {failures[0]}" if failures else f"all {answers} answers were right", fleet.memory(), sep="; ")
    return not failures
