#!/usr/bin/python3 -B
"""Reads fail now and then, and succeed when they are tried again. No byte on any disk is changed.

(no argument)   Each of three disks fails one read in ten.
control         None fails any."""

import random

from rig import BLOCK, CONTROL, MIB, Cluster, now, play, read, sleep, until

SIZE = 32 * MIB


def main():
    c = Cluster(flaky=True, size=256 * MIB)
    disk, image = c.filled("v", SIZE)
    sleep(1.5), until(c.is_clean, 30)
    for node in c.nodes:
        node.disk_order("fail", 0 if CONTROL else 0.1)
    failed, count, end = [], 0, now() + (20 if CONTROL else 100)
    while now() < end and len(failed) < 5:
        at, count = random.randrange(0, SIZE, BLOCK), count + 1
        found = read(disk, at, BLOCK, 30)
        if found != image[at : at + BLOCK]:
            failed.append((at, found if not isinstance(found, bytes) else "wrong bytes"))
    for node in c.nodes:
        node.disk_order("heal")
    again = sum(read(disk, at, BLOCK, 30) == image[at : at + BLOCK] for at, _ in failed)
    lost, scrub = c.json("status")["lost_blocks"], c.json("scrub", "--wait")
    return bool(failed), (
        f"{len(failed)} of {count} reads failed {sorted({str(it) for _, it in failed})}, and {again} of those blocks then read right; "
        f"status names {len(lost)} lost blocks, and a scrub finds {scrub['corrupt']} corrupt copies"
    )


play(main)
