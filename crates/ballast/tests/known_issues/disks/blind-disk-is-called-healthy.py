#!/usr/bin/python3 -B
"""One disk of four returns nothing right from any read, its label included. It still takes writes.

(no argument)   It garbles every read, while a guest reads and writes.
fail            It fails every read with EIO, while the guest is idle.
control         It is sound."""

import json
import random
import sys

from rig import BLOCK, CONTROL, MIB, Cluster, Failed, now, play, say, sleep, until

SIZE = 64 * MIB


def main():
    c = Cluster(nodes=4, flaky=True)
    disk, image = c.filled("v", SIZE)
    sleep(1.5)
    if not until(c.is_clean, 30):
        raise Failed("the cluster is not clean")
    blind, is_idle = c.nodes[0], "fail" in sys.argv
    if not CONTROL:
        blind.disk_order("fail" if is_idle else "garble", 1)
    scrubs, end = [], now() + 60
    while now() < end:
        for _ in range(0 if is_idle else 2000):
            at = random.randrange(0, SIZE, BLOCK)
            if disk.pread(BLOCK, at) != image[at : at + BLOCK]:
                return True, "a read was wrong"
            if random.random() < 0.1:
                disk.pwrite(image[at : at + BLOCK], at)
        sleep(10 if is_idle else 3)
        done = c.run("scrub", "--wait", "--json", timeout=90)
        if done.returncode:
            return False, f"the scrub said that something was amiss: {done.stderr.strip()}"
        scrubs.append(json.loads(done.stdout))
        say("scrub:", scrubs[-1])
    until(lambda: c.run("health").returncode == 0, 5)
    health, status = c.run("health"), c.ask("status")
    say(status), say(c.ask("node", "explain", blind.name))
    is_hidden = health.returncode == 0 and blind.name not in status and len(scrubs) > 1 and scrubs[-1]["repaired"] > 0
    return is_hidden, (
        f"after {blind.spoilt_reads()} spoilt reads, health exits {health.returncode} and says {health.stdout.splitlines()[0]!r}; "
        f"{len(scrubs)} scrubs in a row exited 0, and the last found {scrubs[-1]['corrupt']} corrupt and called "
        f"{scrubs[-1]['repaired']} repaired"
    )


play(main)
