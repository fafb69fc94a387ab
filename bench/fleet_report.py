"""Joins what the machines of `bench/fleet` have recorded into one table for the start, and one for each scene."""

import json
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from meters import commonest, spread

Record = dict[str, Any]

QUANTILES = ("p50_ms", "p99_ms", "p999_ms", "max_ms")
VERDICTS = ("down", "sidelined", "cut", "detour")
ROLES = ("node", "gateway", "load")
# `kernel` is nearly all sending and waking. `waiting` counts the threads that were ready and had no core.
STATES = ("user", "kernel", "disk", "idle", "stolen", "waiting")
LAST_SHOWN = 4


def summarize(folders: list[Path]) -> list[Record]:
    by_scene = defaultdict(list)
    for file in (file for folder in folders for file in folder.glob("[0-9]*.json")):
        by_scene[file.name].append(json.loads(file.read_text()))
    starts = [json.loads(file.read_text()) for folder in folders for file in folder.glob("start.json")]
    return ([summarize_start(starts)] if starts else []) + [summarize_scene(records) for _, records in sorted(by_scene.items())]


def summarize_start(machines: list[Record]) -> Record:
    began, storage = min(it["began"] for it in machines), [it for it in machines if "launched" in it]
    refusals = sum(it.pop("refusals") for it in storage)
    phases = {phase: spread(it.get(phase, float("inf")) - began for it in storage) for phase in max(storage, key=len, default={})}
    return {"scene": "start", "machines": len(storage), "opens refused": refusals, "seconds until": phases}


def latencies(windows: list[Record]) -> Record:
    return {key: spread(it[key] for it in windows) for key in QUANTILES}


def total(counts: Iterable[dict[str, float]]) -> dict[str, float]:
    sums: defaultdict[str, float] = defaultdict(float)
    for what, amount in (pair for it in counts for pair in it.items()):
        sums[what] += amount
    return sums


def summarize_scene(records: list[Record]) -> Record:
    figures = {key: records[0][key] for key in ("scene", "rate", "seconds", "start")}
    parts = [part or {} for it in records for part in (it.get("load"), *it.get("floors", {}).values())]
    figures["errors"] = [it["error"] for it in parts if "error" in it][:LAST_SHOWN]
    if loaded := [it for it in records if "all" in (it.get("load") or {})]:
        others = [it for it in loaded if not it["is_victim"]]
        figures |= summarize_loads(loaded, others) | summarize_floors(others) | summarize_time(loaded)
    figures["incident"] = [it["incident"] for it in records if it.get("incident")][:LAST_SHOWN]
    figures["busiest_monitor_thread"] = round(max(it["used"]["busiest"] for it in records), 2)
    figures["mib"] = {key: max(it["mib"].get(key, 0) for it in records) for record in records for key in record["mib"]}
    for watcher in (it for it in records if it.get("polls")):
        figures |= summarize_polls(watcher)
    return figures


def summarize_loads(records: list[Record], bystanders: list[Record]) -> Record:
    loads, others = [it["load"] for it in records], [it["load"] for it in bystanders]
    figures = {
        "machines": len(loads),
        "offered": round(sum(it["offered"] for it in loads)),
        "served": round(sum(it["achieved"] for it in loads)),
        "answers": sum(it["all"]["count"] for it in loads),
        "failures": sum(it["tally"][kind] for it in loads for kind in ("wrong", "errors", "unanswered")),
        "overrun_s": round(max(it["load"]["ended"] - it["onset"] - it["seconds"] for it in records), 1),
        "latency": latencies([it["all"] for it in others]),
        "generator_p99_ms": round(statistics.median(it["lateness"]["p99_ms"] for it in others), 2),
        "victims_max_ms": max((it["load"]["all"]["max_ms"] for it in records if it["is_victim"]), default=None),
    }
    if others[0]["incident"]:
        figures["healthy"] = latencies([it["incident"]["healthy"]["all"] for it in others])
    if others[0]["batches"]["count"]:
        figures["bursts"] = latencies([it["batches"] for it in others])
        figures["healthy_bursts"] = latencies([it["incident"]["healthy"]["batches"] for it in others])
    return figures


def summarize_floors(records: list[Record]) -> Record:
    """A floor that lost requests is too low, so it says how many."""
    figures = {}
    for when in ("alone", "beside"):
        if floors := [it["floors"][when] for it in records if (it["floors"][when] or {}).get("all", {}).get("count")]:
            windows, own = [it["all"] for it in floors], [it["load"]["all"] for it in records]
            ratios = (statistics.median(it[key] for it in own) / statistics.median(it[key] for it in windows) for key in QUANTILES[:2])
            figures[f"floor {when}"] = latencies(windows) | {
                "unanswered": sum(it["asked"] - it["all"]["count"] for it in floors),
                "against it, p50 and p99": " ".join(f"{it:.2f}x" for it in ratios),
            }
    return figures


def summarize_time(records: list[Record]) -> Record:
    """Where the machines' time went, and what set the slowest apart."""
    used, served = [it["used"] for it in records], max(sum(it["load"]["achieved"] for it in records), 1)
    sums = total({what: amount for what, amount in it.items() if what != "messages"} for it in used)
    last = sorted(records, key=lambda it: -it["load"]["all"]["p99_ms"])[:LAST_SHOWN]
    cores = lambda it: " ".join(f"{what} {it['used'].get(what, 0):.2f}" for what in ("node", "idle", "stolen", "waiting"))  # noqa: E731
    return {
        "cores": {what: spread(round(it.get(what, 0), 2) for it in used) for what in STATES},
        "cores by role": {what: spread(round(it.get(what, 0), 2) for it in used) for what in ROLES},
        "for a request": {f"{role} µs": round(1e6 * sums[role] / served) for role in ROLES}
        | {what: round(sums[what] / served, 2) for what in ("datagrams", "turns", "overflows")},
        "messages": {"a second": commonest(total(it["messages"] for it in used), 10)},
        "the last": {f"machine {it['index']}": f"({cores(it)}{', a victim' * it['is_victim']})" for it in last},
    }


def summarize_polls(watcher: Record) -> Record:
    polls = [it for it in watcher["polls"] if it["at"] >= 0] or watcher["polls"]
    change = {key: polls[-1][key] - polls[0][key] for key in ("epoch", "lags", "bytes_copied")}
    moving = [it["at"] for it in polls if it["moving"]]
    groups = {
        "two_copies_pct": round(100 * statistics.mean(it["degraded"] / it["total"] for it in polls), 2),
        "max_stalled": max(it["stalled"] for it in polls),
        "epochs": change["epoch"],
        "lags": change["lags"],
        "leaders": len({it["leader"] for it in watcher["polls"]}),
        "copied_mib": change["bytes_copied"] >> 20,
        "moving_s": round(moving[-1] - moving[0]) if moving else 0,
    }
    return {"cluster": groups, "verdicts": Counter(it["kind"] for it in watcher["events"] if it["kind"] in VERDICTS)}


def describe(figures: Record) -> str:
    def text(value: Any) -> str:
        if isinstance(value, dict):
            return ", ".join(f"{key.removesuffix('_ms')} {text(it)}" for key, it in value.items())
        return "/".join(map(text, value)) if isinstance(value, list) else str(value)

    plain = {key: it for key, it in figures.items() if not isinstance(it, dict) and it not in (None, [])}
    tables = (f"    {key}: {text(it)}" for key, it in figures.items() if isinstance(it, dict) and it)
    return "\n".join([text(plain), *tables])
