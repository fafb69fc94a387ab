"""Joins what the machines of `bench/fleet` have recorded into one set of figures for each scene."""

import json
import statistics
from collections import Counter, defaultdict

QUANTILES = ("p50_ms", "p99_ms", "p999_ms", "max_ms")
VERDICTS = ("down", "sidelined", "cut", "detour")


def summarize(folders):
    by_scene = defaultdict(list)
    for file in (file for folder in folders for file in folder.glob("[0-9]*.json")):
        by_scene[file.name].append(json.loads(file.read_text()))
    return [summarize_scene(records) for _, records in sorted(by_scene.items())]


def spread(windows):
    """Each quantile, of the median machine and of the worst."""
    return {key: [round(pick(it[key] for it in windows), 2) for pick in (statistics.median, max)] for key in QUANTILES}


def summarize_scene(records):
    first = records[0]
    figures = {key: first[key] for key in ("scene", "rate", "seconds", "start")}
    figures["errors"] = [it["load"]["error"] for it in records if "error" in (it.get("load") or {})]
    loaded = [it for it in records if "all" in (it.get("load") or {})]
    if loaded:
        figures.update(summarize_loads(loaded))
    figures["incident"] = [it["incident"] for it in records if it.get("incident")][:4]
    times = sorted(time for it in records if not it["is_victim"] for time in it.get("round_trips_ms", []))
    figures["round_trip_ms"] = [times[int(share * len(times))] for share in (0.5, 0.99, 0.999) if times]
    figures["leader_cores"] = round(max(it["used"].get("monitor_us", 0) for it in records) / 1e6, 2)
    figures["mib"] = {key: max(it["mib"].get(key, 0) for it in records) for record in records for key in record["mib"]}
    for watcher in (it for it in records if it.get("polls")):
        figures.update(summarize_polls(watcher))
    return figures


def summarize_loads(records):
    loads = [it["load"] for it in records]
    others = [it["load"] for it in records if not it["is_victim"]]
    served, answers = sum(it["achieved"] for it in loads), sum(it["all"]["count"] for it in loads)
    used, counters = (sum((Counter(it[key]) for it in records), Counter()) for key in ("used", "counters"))
    requests = served * (records[0]["onset"] + records[0]["seconds"] - records[0]["start"])
    figures = {
        "machines": len(loads),
        "offered": round(sum(it["offered"] for it in loads)),
        "served": round(served),
        "answers": answers,
        "failures": sum(it["tally"][kind] for it in loads for kind in ("wrong", "errors", "unanswered")),
        "overrun_s": round(max(it["load"]["ended"] - it["onset"] - it["seconds"] for it in records), 1),
        "latency": spread([it["all"] for it in others]),
        "generator_p99_ms": round(statistics.median(it["lateness"]["p99_ms"] for it in others), 2),
        "victims_max_ms": max((it["load"]["all"]["max_ms"] for it in records if it["is_victim"]), default=None),
        "for_each": {what: float(f"{amount / served:.3g}") for what, amount in used.items()}
        | {what: float(f"{amount / requests:.3g}") for what, amount in counters.items()},
    }
    if others[0]["incident"]:
        figures["healthy"] = spread([it["incident"]["healthy"]["all"] for it in others])
    if others[0]["batches"]["count"]:
        figures["bursts"] = spread([it["batches"] for it in others])
        figures["healthy_bursts"] = spread([it["incident"]["healthy"]["batches"] for it in others])
    return figures


def summarize_polls(watcher):
    polls = [it for it in watcher["polls"] if it["at"] >= 0] or watcher["polls"]
    change = lambda key: polls[-1][key] - polls[0][key]
    moving = [it["at"] for it in polls if it["moving"]]
    return {
        "two_copies_pct": round(100 * statistics.mean(it["degraded"] / it["total"] for it in polls), 2),
        "max_stalled": max(it["stalled"] for it in polls),
        "epochs": change("epoch"),
        "lags": change("lags"),
        "leaders": len({it["leader"] for it in watcher["polls"]}),
        "copied_mib": change("bytes_copied") >> 20,
        "moving_s": round(moving[-1] - moving[0]) if moving else 0,
        "verdicts": Counter(it["kind"] for it in watcher["events"] if it["kind"] in VERDICTS),
    }


def describe(figures):
    def text(value):
        if isinstance(value, dict):
            return " ".join(f"{key.removesuffix('_ms')} {text(it)}" for key, it in value.items())
        return "/".join(map(text, value)) if isinstance(value, list) else str(value)

    plain = {key: it for key, it in figures.items() if not isinstance(it, dict) and it not in (None, [])}
    tables = (f"    {key}: {text(it)}" for key, it in figures.items() if isinstance(it, dict) and it)
    return "\n".join([text(plain), *tables])
