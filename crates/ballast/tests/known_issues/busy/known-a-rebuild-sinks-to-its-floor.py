#!/usr/bin/python3
"""P9 and P48, known from the scenario `big-groups`. At 70% of the peak a node that holds under 400 MiB dies. Each disk can move 100 MiB/s.
The rebuild is given three minutes. The control has 20% of the peak."""

from rig import CONTROL, MIB, now, sleep
from tenants import Tenants, busy, play


def run(c):
    tenants = Tenants(c, 24, 48 * MIB)
    c.run("config", "set", "rebuild-after", "1s")
    busy(c, tenants, 0.2 if CONTROL else 0.7)
    before, copied, start = c.follow(tenants, 10, 10), c.last["bytes_copied"], now()
    c.kill(c.nodes[5]), sleep(3)
    during = c.follow(tenants, 177, 15, stop=c.is_clean)
    took, copied = now() - start, (c.last["bytes_copied"] - copied) / MIB
    return bool(c.last["groups"]["moving"]), (
        f"After {took:.0f} s the rebuild had copied {copied:.0f} MiB, at {copied / took:.2f} MiB/s, and had "
        f"{c.last['groups']['moving']} groups to go. "
        f"p99 was {before['p99']} ms before it and {during['p99']} ms during it."
    )


play(run)
