#!/usr/bin/python3
"""P60. Nine equal disks carry half of their peak. One more tenant writes 3,000 blocks a second into one chunk, as a busy database's log
does. No fault is caused. The control spreads the same writes over 64 chunks."""

from rig import CONTROL, MIB, now, say
from tenants import CHUNK, Tenants, busy, env, play, show, verdicts


def run(c):
    tenants = Tenants(c, 24, 16 * MIB)
    hot = Tenants(c, 1, (64 if CONTROL else 1) * CHUNK, prefix="hot", writes=1, depth=int(env("DEPTH", 512)))
    busy(c, tenants, 0.5)
    c.follow(tenants, 8, 8)
    hot("uniform", 1), hot(env("HOT", "rate 3000"))
    start = now()
    c.follow(tenants, 60 if CONTROL else 180, 5, stop=lambda: c.counts("times_sidelined"))
    say("the hot tenant:", show(hot("stats", start, now())))
    if found := verdicts(c):
        return True, f"With no fault, a healthy node was sidelined within {now() - start:.0f} s: {found[0]}"
    return False, "No node was sidelined."


play(run)
