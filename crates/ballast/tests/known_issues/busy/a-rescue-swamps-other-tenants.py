#!/usr/bin/python3
"""P8. At half of the peak, two members of a group of 768 MiB die. The tenants that are timed have no chunk in that group, and are timed
only
once it is the last group on one copy. In the control the same two nodes die, but the group is empty."""

from last_copy import apart
from rig import CONTROL, MIB, eventually, sleep
from tenants import CHUNK, Tenants, busy, play


def run(c):
    tenants = Tenants(c, 24, 16 * MIB)
    group, at = apart(c, 24, 16 * MIB)
    c.cold([group], CHUNK if CONTROL else 768 * MIB)
    busy(c, tenants, 0.5)
    before = c.follow(tenants, 10)
    one, other, _ = eventually(lambda: len(members := c.acting("finder", at)) == 3 and members, 30)
    c.kill(one), sleep(2), c.kill(other), sleep(2)
    eventually(lambda: c.last["groups"]["one_copy"] <= 1, 60), sleep(3)
    during = c.follow(tenants, 20, 2, stop=lambda: not CONTROL and not c.last["groups"]["one_copy"])
    eventually(lambda: not c.last["groups"]["one_copy"], 90), sleep(4)
    after = c.follow(tenants, 10)
    baseline = max(before["p99"], after["p99"])
    return during["p99"] > 2 * baseline, (
        f"Bystanders' p99 was {before['p99']} ms before, {during['p99']} ms during the repair ({during['read_p99']} for reads), and "
        f"{after['p99']} ms after it with both nodes still dead: {during['p99'] / baseline:.1f} times the larger baseline."
    )


play(run)
