#!/usr/bin/python3
"""P60. Twelve equal disks carry the usual skewed traffic at 65% of its peak, and no fault is caused. The control has 30%."""

from rig import CONTROL, MIB, now
from tenants import Tenants, busy, env, play, verdicts


def run(c):
    tenants = Tenants(c, 24, 16 * MIB)
    busy(c, tenants, 0.3 if CONTROL else 0.65)
    start = now()
    c.follow(tenants, 60 if CONTROL else float(env("FOR", 180)), stop=lambda: c.counts("times_sidelined"))
    if found := verdicts(c):
        return True, f"With no fault, a healthy node was sidelined within {now() - start + 5:.0f} s: {found[0]}"
    return False, "No node was sidelined."


play(run, nodes=12, operations=500)
