#!/usr/bin/python3
"""A node acknowledges some writes, and is drained. A moment later the site loses power, and the other disks forget those writes.
The drained node's disk has forgotten nothing, and it starts again with the rest. But nobody asks it, and old bytes are served.
The monitors may have saved a mark in that moment, so this tries up to 16 new clusters.
With `control`, the node is sidelined instead, and is then heard."""

import os
import subprocess
import sys

CONTROL, CHUNKS = "control" in sys.argv, 64
if "ATTEMPT" not in os.environ:
    judged = 0
    for attempt in range(1, 7 if CONTROL else 17):
        done = subprocess.run(
            [sys.executable, "-B", *sys.argv], env={**os.environ, "ATTEMPT": str(attempt), "LIMIT": "30"}, capture_output=True, text=True
        )
        print(f"attempt {attempt}: {(done.stdout.splitlines() or [done.stderr[-300:]])[-1]}", flush=True)
        if done.returncode == 1 and "BUG: " in done.stdout:
            sys.exit(1)
        judged += done.returncode == 0
    print(f"{'OK' if judged else 'could not set up'}: no old bytes were served in {judged} attempts")
    sys.exit(0 if judged else 2)

import os
import random
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

from probe import Probe
from rig import MIB, Cluster, Failed, blank_disks, eventually, now, paused, sleep, verdict


def block(version):
    return b"%08d" % version * 512


def main(c):
    c.run("volume", "create", "v", "--size", f"{CHUNKS * 4}M", "--shared")
    gateway, (honest, *rest) = c.gateways[0], c.nodes
    disk = Probe(f"{gateway.nbd}/v")

    def write(version, chunks):
        if not all(done(10) is True for done in [disk.write(i * 4 * MIB, block(version)) for i in chunks]):
            raise Failed("a write was not acknowledged")

    write(1, range(CHUNKS))
    held = [i for i in range(CHUNKS) if honest in c.acting("v", i * 4 * MIB)]
    sleep(1 + random.random())

    # What the other disks will hold after the power cut.
    began = now()
    with paused(*rest):
        [p.wait() for p in [subprocess.Popen(["cp", "--sparse=always", n.disk, f"{n.disk}.old"]) for n in rest]]
    write(2, held)
    if not all(honest in c.acting("v", i * 4 * MIB) for i in held[:2]):
        raise Failed("the node lagged")
    c.run("node", "sideline" if CONTROL else "drain", honest.name), sleep(0.1)
    c.stop(*c.all, seconds=0)
    window = now() - began
    c.stop(*c.all, seconds=10)
    [os.rename(f"{node.disk}.old", node.disk) for node in rest]
    [file.unlink() for file in Path("/dev/shm").rglob("*") if file.is_file()]

    c.start(*c.all)
    disk = eventually(lambda: connect(gateway), 10)
    reads = [disk.read(i * 4 * MIB) for i in held]
    disk.collect(2.5)
    answers = [got for done in reads if (got := done(-1)) is not None]
    old = sum(isinstance(got, bytes) and got != block(2) for got in answers)
    state = next(it["state"] for it in c.status()["nodes"] if it["name"] == honest)
    return old > 0, (
        f"{old} of the {len(held)} blocks that {honest.name} had acknowledged read as old, and {len(held) - len(answers)} wait; "
        f"the other disks went back by {window:.2f} s, and {honest.name} is {state} on its own disk"
    )


def connect(gateway):
    with suppress(Exception):
        return Probe(f"{gateway.nbd}/v")


verdict(*main(Cluster(1, 1, 4, "--faults", disks=blank_disks(4, 128 * MIB))))
