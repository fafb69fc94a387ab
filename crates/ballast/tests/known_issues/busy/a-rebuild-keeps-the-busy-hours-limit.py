#!/usr/bin/python3
"""P8. The baseline is taken at 20% of the peak. The load rises to 70% for 16 s, a node dies meanwhile, and the load falls back to 20%
while its copies are rebuilt. The control stays at 20% throughout."""

from rig import CONTROL, MIB, now, sleep
from tenants import Tenants, busy, play


def run(c):
    tenants = Tenants(c, 24, 96 * MIB)
    c.run("config", "set", "rebuild-after", "1s")
    peak = busy(c, tenants, 0.2)
    before = c.follow(tenants, 15)
    tenants("rate", peak * (0.2 if CONTROL else 0.7)), sleep(12)
    c.kill(c.nodes[5]), sleep(4)
    tenants("rate", peak * 0.2), sleep(5)
    start = now()
    whole = c.follow(tenants, 80, stop=c.is_clean)
    worst = max(tenants("stats", start + i, start + i + 15)["p99"] for i in range(0, max(1, int(now() - start) - 14), 5))
    baseline = before["p99"]
    if c.is_clean():
        sleep(2)
        baseline = max(baseline, c.follow(tenants, 10)["p99"])
    return worst > 2 * baseline, (
        f"At one rate, p99 was at most {baseline} ms without the rebuild, {whole['p99']} ms over all of it, "
        f"and {worst} ms in its worst 15 s, which is {worst / baseline:.1f} times the baseline."
    )


play(run)
