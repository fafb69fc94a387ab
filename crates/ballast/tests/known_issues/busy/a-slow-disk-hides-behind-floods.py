#!/usr/bin/python3
"""P11. Quiet tenants take 60% of the peak, and four guests keep 128 requests outstanding between them. One disk then turns 50 ms slow
for 30 s.
The control has no such guests."""

from rig import CONTROL, MIB, now, say
from tenants import Tenants, busy, play, show


def run(c):
    tenants, floods = Tenants(c, 24, 16 * MIB), Tenants(c, 4, 16 * MIB, prefix="flood")
    busy(c, tenants, 0.6)
    floods("closed", 0 if CONTROL else 128)
    before = c.follow(tenants, 15)
    slow, start = c.acting("v3")[0], now()
    lags = c.about(slow)["times_lagging"]
    c.delay(slow, 50)
    during = c.follow(tenants, 30, stop=lambda: c.about(slow)["state"] == "sidelined")
    say("the floods:", show(floods("stats", start - 15, start)), "| then", show(floods("stats", start, now())))
    states = [n["state"] for at, s in c.timeline if at > start for n in s["nodes"] if n["name"] == slow.name]
    if "sidelined" in states or states.count("up") < len(states) / 2:
        return False, f"The slow disk was isolated within {now() - start:.0f} s."
    print(c.run("node", "explain", slow.name))
    return True, (
        f"A disk that was 50 ms slow for 30 s was never sidelined, lagged {c.about(slow)['times_lagging'] - lags} times, and was "
        f"up in {states.count('up')} "
        f"of {len(states)} statuses. Quiet tenants' median went from {before['p50']} to {during['p50']} ms. Status says: "
        f"{c.run('status').splitlines()[0]}"
    )


play(run)
