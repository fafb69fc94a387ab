#!/usr/bin/python3
"""P10. On a lightly loaded cluster, two members of a group of 768 MiB die, and `rebuild-after` passes while the group is still on one copy.
Its writes wait for a second copy. In the control `rebuild-after` does not pass."""

from last_copy import apart
from rig import CONTROL, MIB, Failed, eventually, now, say, sleep
from tenants import CHUNK, Tenants, play

SIZE = 768 * MIB


def run(c):
    tenants = Tenants(c, 8, CHUNK)
    group, at = apart(c, 8, CHUNK)
    c.cold([group], SIZE)
    small = c.cold([group], CHUNK, "small")
    c.run("config", "set", "rebuild-after", "1h" if CONTROL else "2s")
    c.speed(40, 4000, 0.5), small("rate", 5), tenants("rate", 100), sleep(5)
    one, other, survivor = eventually(lambda: len(members := c.acting("finder", at)) == 3 and members, 30)
    c.kill(one), sleep(1), c.kill(other)
    start, before = now(), c.counters(survivor)["read_bytes"]
    sleep(5), say(c.json("volume", "locate", "finder", at))
    if not eventually(lambda: len(set(c.acting("finder", at)) - {one, other}) > 1, 150):
        raise Failed("the group got no second copy")
    took, read = now() - start, c.counters(survivor)["read_bytes"] - before
    sleep(2)
    return read > 1.6 * SIZE, (
        f"The survivor read {read // MIB} MiB for a group of {SIZE // MIB} before there was a second copy, which took {took:.0f} s. "
        f"The longest write waited {small('stats', start - 1, now())['max_write'] / 1000:.0f} s."
    )


play(run)
