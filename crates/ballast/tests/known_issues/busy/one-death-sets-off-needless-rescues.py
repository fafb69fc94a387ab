#!/usr/bin/python3
"""P8 and P49. At 70% of the peak one node dies. Nothing else is harmed, and `rebuild-after` does not pass, so nothing needs copying.
The control has the same load and the same death with `isolation off`, so that no healthy node is made to lag."""

from rig import CONTROL, MIB, now
from tenants import Tenants, busy, env, play


def run(c):
    tenants = Tenants(c, 24, 96 * MIB)
    if CONTROL:
        c.run("config", "set", "isolation", "off")
    busy(c, tenants, float(env("PART", 0.7)))
    before, copied, start = c.follow(tenants, 15), c.last["bytes_copied"], now()
    c.kill(c.nodes[5])

    def storms():
        """Each 10 s in which over 30 MiB were copied, with their p99."""

        def total(then):
            return [s["bytes_copied"] for at, s in c.timeline if at < then][-1]

        spans = [(at, total(at + 10) - total(at)) for at in (start + i for i in range(0, int(now() - start) - 12, 10))]
        return [(size // MIB, tenants("stats", at, at + 10)["p99"]) for at, size in spans if size > 30 * MIB]

    def harmful():
        return [it for it in storms() if it[1] > 2 * before["p99"]]

    whole = c.follow(tenants, 90 if CONTROL else 150, stop=lambda: len(harmful()) >= 3)
    return bool(harmful()), (
        f"p99 was {before['p99']} ms before the death and {whole['p99']} ms in the next {now() - start:.0f} s, in which "
        f"{(c.last['bytes_copied'] - copied) // MIB} MiB "
        f"were copied with no rebuild due. Bursts, as MiB and p99 in 10 s: {storms()}."
    )


play(run)
