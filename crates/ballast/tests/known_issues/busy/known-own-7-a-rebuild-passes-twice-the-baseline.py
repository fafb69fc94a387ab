#!/usr/bin/python3
"""P8, known as own-7. At half of the peak, some disk stalls for 280 ms about once a second, during the baseline too. Then a node dies
and is rebuilt.
With `weak` nothing stalls, and the load is 80% of the peak. The control has half of the peak and no stalls."""

import sys
import threading

from rig import CONTROL, MIB, sleep
from tenants import Tenants, busy, env, play, rng

IS_WEAK = "weak" in sys.argv and not CONTROL


def run(c):
    tenants, dead, is_over = Tenants(c, 24, 64 * MIB), c.nodes[5], threading.Event()
    c.run("config", "set", "rebuild-after", "1s")
    busy(c, tenants, float(env("PART", 0.8)) if IS_WEAK else 0.5)

    def stall():
        while not is_over.wait(0.8):
            node = rng.choice([n for n in c.nodes if n is not dead])
            c.order(node, "stall"), sleep(0.28), c.order(node, "heal"), c.delay(node, c.ms)

    if not IS_WEAK and not CONTROL:
        threading.Thread(target=stall, daemon=True).start()
    before = c.follow(tenants, 20, 10)
    c.kill(dead), sleep(5)
    during = c.follow(tenants, 30, 10, stop=c.is_clean)
    is_over.set()
    ratio = during["p99"] / before["p99"]
    return (
        ratio > 2,
        f"p99 was {before['p99']} ms before and {during['p99']} ms during the rebuild, which is {ratio:.1f} times the baseline.",
    )


play(run)
