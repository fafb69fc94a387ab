"""Where a machine's time goes, and what its daemons send, as the kernel and their metrics tell it."""

import os
import re
import time
import urllib.request
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

Item = TypeVar("Item")

# Looking at thousands of processes would disturb them, so a sample stands for each role.
TIMED, SCRAPED = 200, 40
STATES = {"user": (0, 1), "kernel": (2, 5, 6), "idle": (3,), "disk": (4,), "stolen": (7,)}
SERIES = re.compile(r'(?m)^ballast_(?:messages_total\{kind="(\w+)"\}|key_(handshakes)_total|datagrams_(resent)_total) (\d+)$')


@dataclass(frozen=True)
class Count:
    """A total that only grows, when it was read, and for how many like it the sample stands."""

    amount: float
    at: float
    weight: float = 1


# By what is counted, and by the thread or page that it was read from.
Reading = dict[tuple[str, str], Count]


def sample(items: Sequence[Item], most: int) -> tuple[Sequence[Item], float]:
    count = min(len(items), most)
    return [items[number * len(items) // count] for number in range(count)], len(items) / max(count, 1)


def read_machine() -> Reading:
    """Seconds that our cores have spent in each state, and the datagrams that this network has sent."""
    ours = {f"cpu{it}" for it in os.sched_getaffinity(0)}
    cores = [words[1:] for words in map(str.split, Path("/proc/stat").read_text().splitlines()) if words[0] in ours]
    totals = {state: sum(int(it[field]) for it in cores for field in fields) / os.sysconf("SC_CLK_TCK") for state, fields in STATES.items()}
    udp = Path("/proc/net/snmp").read_text().split("Udp:")[2].split()
    totals.update(datagrams=int(udp[3]), overflows=int(udp[4]))
    return {(what, ""): Count(amount, time.monotonic()) for what, amount in totals.items()}


def read_threads(role: str, pids: Iterable[int]) -> Reading:
    """Seconds that a role has run and has waited for a core, and how often it has been given one."""
    chosen, weight = sample(sorted(set(pids)), TIMED)
    reading = {}
    for pid in chosen:
        with suppress(OSError):
            for thread in os.listdir(f"/proc/{pid}/task"):
                ran, waited, turns = map(int, Path(f"/proc/{pid}/task/{thread}/schedstat").read_text().split())
                for what, amount in ((role, ran / 1e9), ("waiting", waited / 1e9), ("turns", turns)):
                    reading[what, f"{pid}/{thread}"] = Count(amount, time.monotonic(), weight)
    return reading


def is_main(thread: str) -> bool:
    """Whether a thread of a reading is the first of its process."""
    pid, own = thread.split("/")
    return pid == own


def read_messages(pages: Sequence[str]) -> Reading:
    """What the daemons with these metrics have sent, by kind. One that is stopped or dead is passed over."""
    chosen, weight = sample(pages, SCRAPED)
    reading = {}
    for url in chosen:
        with suppress(OSError), urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=0.5) as page:
            for *names, amount in SERIES.findall(page.read().decode()):
                reading["".join(names), url] = Count(int(amount), time.monotonic(), weight)
    return reading


def each_rate(before: Reading, after: Reading) -> dict[tuple[str, str], float]:
    """For a second, which for processor time is cores. What began or ended meanwhile is left out."""
    pairs = ((key, before[key], new) for key, new in after.items() if key in before)
    return {key: (new.amount - old.amount) / (new.at - old.at) * new.weight for key, old, new in pairs if new.amount >= old.amount}


def rates(before: Reading, after: Reading) -> defaultdict[str, float]:
    """The same, summed over the threads or pages."""
    sums: defaultdict[str, float] = defaultdict(float)
    for (what, _), rate in each_rate(before, after).items():
        sums[what] += rate
    return sums


def brief(count: float) -> str:
    return f"{count:.0f}" if count < 1e3 else f"{count / 1e3:.3g}k" if count < 1e6 else f"{count / 1e6:.3g}M"


def commonest(counts: dict[str, float], most: int) -> str:
    return " ".join(f"{what} {brief(count)}" for what, count in Counter(counts).most_common(most) if count >= 1)


def spread(values: Iterable[float]) -> str:
    """What half of them have reached, 90% of them, and the last."""
    ordered = sorted(values)
    marks = [ordered[min(int(share * len(ordered)), len(ordered) - 1)] for share in (0.5, 0.9, 1)] if ordered else []
    return "/".join(f"{it:.3g}" if it < 100 else f"{it:.0f}" for it in marks) or "-"
