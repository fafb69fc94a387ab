#!/usr/bin/python3
"""P9, P41, P48 and P121. Two members of a group of 1 GiB die, so its writes wait for a second copy. The other ten disks are sound and
equal.
The cluster is idle but for two requests a second to that group. With `busy`, other tenants take 60% of the peak.
The control sets `isolation off`, so that no node is made to lag."""

import sys

from last_copy import apart
from rig import CONTROL, GIB, MIB, eventually, now, say, sleep
from tenants import CHUNK, Tenants, busy, env, play, show

SIZE = int(env("COLD", 1024)) * MIB


def run(c):
    tenants = Tenants(c, 24, 16 * MIB)
    group, at = apart(c, 24, 16 * MIB)
    c.cold([group], SIZE)
    small = c.cold([group], CHUNK, "small")
    small("rate", 2)
    if CONTROL:
        c.run("config", "set", "isolation", "off")
    busy(c, tenants, 0.6) if "busy" in sys.argv else sleep(12)
    eventually(c.is_clean, 30)
    one, other, survivor = eventually(lambda: len(members := c.acting("finder", at)) == 3 and members, 30)
    c.kill(one), sleep(2), c.kill(other)
    start, copied, since, given_up, told = now(), c.last["bytes_copied"], {}, [], now()

    def written():
        return {n.name[5:]: c.counters(n)["write_bytes"] // MIB for n in c.nodes}

    before = written()
    while has_ended := now() < start + float(env("FOR", 170)):
        where = c.json("volume", "locate", "finder", at)
        if now() > told + 5:
            told, earlier, before = now(), before, written()
            say("MiB written to each disk lately:", {n: size - earlier[n] for n, size in before.items() if size - earlier[n] > 8})
            say(
                c.line(),
                "| survivor",
                survivor,
                "substitutes",
                where["learners"],
                "|",
                show(tenants("stats", told - 5, told - 1)) if "busy" in sys.argv else "",
            )
        if len(set(where["acting"]) - {one.name, other.name}) > 1:
            break
        given_up += [now() - then for node, then in since.items() if node not in where["learners"] and now() - then > 1.5]
        since = {node: since.get(node, now()) for node in where["learners"]}
        sleep(0.25)
    copied = c.last["bytes_copied"] - copied
    print(c.run("status"))
    return not has_ended or copied > 1.5 * SIZE, (
        f"The group {'had a second copy' if has_ended else 'STILL took no write'} after {now() - start:.0f} s, in which "
        f"{copied // MIB} MiB were copied for its {SIZE // MIB}. "
        f"A sound substitute was given up {len(given_up)} times, after up to {max(given_up, default=0):.0f} s of work."
    )


play(run, size=8 * GIB, nodes=12, operations=500, mib=int(env("MIBS", 100)), ms=float(env("MS", 0.5)))
