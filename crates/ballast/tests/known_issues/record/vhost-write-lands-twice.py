#!/usr/bin/python3
"""Two guests use a few blocks of a shared volume, one over vhost-user-blk and one over NBD on another gateway. The first one's gateway
is killed
and restarted. No guest sends anything twice, so one order must explain each block. With `control`, the gateway is reloaded instead."""

import os
import signal
import sys
import traceback

from rig import Clients, Cluster, sleep, until

try:
    c = Cluster(nodes=3)
    c.ask("volume", "create", "v", "--size", "16M", "--shared")
    guests = Clients(
        "v",
        regions=1,
        live=1,
        span=32,
        rate=3000,
        depth=8,
        hot=0,
        partial=0,
        large=0,
        trim=0,
        zero=0,
        status=0,
        chase=0,
        resweep=0,
        overlap=3,
    )
    (
        guests.link("vhost", c.ask("vhost", "add", "v", "--dir", c.gateways[0].vhost).strip(), "v"),
        guests.link("unix", c.gateways[1].nbd_socket, "v"),
    )
    for _ in range(25):
        before = guests.state(1)["wrote"]
        if not until(lambda: guests.state(1)["wrote"] > before + 50, 10):
            break
        if sys.argv[1:] == ["control"]:
            c.gateways[0].send(signal.SIGUSR2), sleep(0.5)
        else:
            c.gateways[0].kill(), sleep(0.2), c.gateways[0].start(), sleep(0.2)
    guests.order("set rate 0"), until(lambda: not guests.order("stat")["oldest"], 10)
    verdict, story = guests.verdict()
    assert verdict["over vhost"] > 50
except Exception as failure:
    traceback.print_exc()
    print("could not set up:", failure, flush=True)
    os._exit(2)
# Apart from the checker: bytes that a read saw, that a later read saw replaced, and that a still later read saw again.
reads = sorted(
    (int(w[3]), float(w[6]), float(w[7]), w[9])
    for w in map(str.split, guests.path.read_text().splitlines())
    if w[0] == "op" and w[2] == "read" and w[8] == "0"
)
first_seen, replaced, returns = {}, {}, {}
for at, start, end, seen in reads:
    if replaced.get((at, seen), start) < start:
        returns.setdefault(
            (at, seen),
            f"at {at}, bytes {seen} were read at {first_seen[at, seen]:.3f}, had been replaced by {replaced[at, seen]:.3f}, and "
            f"were read again at {start:.3f}",
        )
    for old in [old for old, when in list(first_seen.items())[-40:] if old[0] == at and old[1] != seen and when < start]:
        replaced.setdefault(old, end)
    first_seen.setdefault((at, seen), end)
print(*list(returns.values())[:3], sep="\n")
print(
    f"{len(returns)} old writes reappeared, and {verdict.get('wrong', 0)} of 32 blocks have a history that no order explains, in "
    f"{verdict['answers']} answers on {verdict['connections']} connections",
    flush=True,
)
os._exit(bool(verdict.get("wrong")))
