#!/usr/bin/python3 -B
"""A disk fails a few reads in a row as its node starts. Every byte on it is right, and every later read succeeds.

(no argument)   Two disks of three have died and been replaced. The third node is restarted, and its disk has the outage.
all             No disk dies. All three nodes are restarted, and each disk has the outage.
revival         Nothing dies or is restarted. Each disk fails one write, and has the outage as its node recovers it.
flip            With any of these: one wrong bit in one read takes the outage's place.
control         With any of these: there is no outage."""

import os
import sys

import nbd
from rig import BLOCK, CONTROL, MIB, Cluster, Failed, play, read, say, sleep, until

SIZE, FAILED_READS = 32 * MIB, int(os.environ.get("FAILED_READS", 20))


def main():
    c = Cluster(flaky=True)
    disk, image = c.filled("v", SIZE)
    sleep(1.5)
    if not until(c.is_clean, 30):
        raise Failed("the cluster is not clean")
    is_revival = "revival" in sys.argv
    unlucky = c.nodes if is_revival or "all" in sys.argv else c.nodes[:1]
    for node in c.nodes:
        node.disk_order("refuse") if is_revival else node.kill()
    for node in c.nodes:
        if node not in unlucky:
            node.blank()
        elif not CONTROL:
            # The roots lie in the first megabyte, and are read first.
            node.disk_order(*(("flip", MIB) if "flip" in sys.argv else ("outage", MIB, FAILED_READS)))
        is_revival or node.start()
    if is_revival:
        other, same = c.open("v"), nbd.Buffer.from_bytearray(bytearray(image[:BLOCK]))
        other.aio_pwrite(same, 0), other.poll(100), sleep(8)

    def is_served(seconds):
        return read(disk, 0, SIZE, seconds) == image

    if is_served(40):
        return False, f"all {SIZE // BLOCK} blocks read back, after {[it.spoilt_reads() for it in unlucky]} spoilt reads"
    say("nothing is served after 40 s, so the nodes are started again, on disks that read everything")
    for node in unlucky:
        node.disk_order("heal"), node.kill(), node.start()
    if is_served(30):
        return False, "all blocks read back, after one more restart"
    say(c.ask("status"))
    say(c.run("node", "salvage", c.nodes[0].name, "--yes").stdout)
    found = [read(disk, at, MIB, 20 if at == 0 else 1) for at in range(0, SIZE, MIB)]
    blocks = [(it[at : at + BLOCK] if isinstance(it, bytes) else it) for it in found for at in range(0, MIB, BLOCK)]
    right = sum(it == image[n * BLOCK : (n + 1) * BLOCK] for n, it in enumerate(blocks))
    return True, (
        f"after {[it.spoilt_reads() for it in unlucky]} spoilt reads nothing was served for 70 s; after the salvage that status asks for, "
        f"{right} of {len(blocks)} acknowledged blocks read right, and {blocks.count(bytes(BLOCK))} read as zeroes"
    )


play(main)
