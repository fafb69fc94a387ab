#!/usr/bin/python3
"""P8, P11, P63 and P66. At 60% of the peak, two members of a group of 768 MiB turn 50 ms slow. With `dead`, one dies and one turns slow.
A small tenant that lives in that group is timed beside the rest. In the control the group holds only that tenant's chunk."""

import sys

from last_copy import apart
from rig import CONTROL, MIB, eventually, now, sleep
from tenants import CHUNK, Tenants, busy, play


def run(c):
    tenants = Tenants(c, 24, 16 * MIB)
    group, at = apart(c, 24, 16 * MIB)
    if not CONTROL:
        c.cold([group], 768 * MIB)
    small = c.cold([group], CHUNK, "small")
    small("rate", 40)
    busy(c, tenants, 0.6)
    before = c.follow(tenants, 10)
    small_before = small("stats", now() - 10, now() - 0.2)
    one, other, _ = eventually(lambda: len(members := c.acting("finder", at)) == 3 and members, 30)
    (c.kill(one), sleep(2)) if "dead" in sys.argv else c.delay(one, 50)
    c.delay(other, 50)
    c.follow(tenants, 60, 10)
    copied, start = c.last["bytes_copied"], now()
    late = c.follow(tenants, 30, 10)
    small_late, status = small("stats", start, now() - 1), c.run("status")
    rate = (c.last["bytes_copied"] - copied) / MIB / (now() - start)
    kept = [node for node in c.acting("finder", at) if node in (one, other)]
    print(status)
    if not kept:
        return False, f"After 90 s the group has no slow member. Its tenant's p99 is {small_late['p99']} ms, against {small_before['p99']}."
    return True, (
        f"After 90 s the group still waits for {kept[0]}, and is copied at {rate:.1f} MiB/s. Its tenant's p99 is "
        f"{small_late['p99']} ms against {small_before['p99']}, "
        f"and bystanders' is {late['p99']} against {before['p99']}."
        + (' Status says "Tenants do not wait for it".' if "Tenants do not wait for it" in status else "")
    )


play(run)
