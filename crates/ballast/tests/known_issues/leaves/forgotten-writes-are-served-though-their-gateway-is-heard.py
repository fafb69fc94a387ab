#!/usr/bin/python3
"""One node of three is down. The other two lose power and forget their last writes, one of them more than the other.
The gateway that made those writes stays up, is cut off from nobody, and shows its proofs. So every group must refuse to serve.
But some groups take in a learner that has no proof, go on from its copy, and give another gateway the old bytes for good.
It is a race, so this tries up to 16 new clusters. With `control`, both disks go back to the same point."""

import os
import subprocess
import sys

CONTROL, CHUNKS = "control" in sys.argv, 400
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
import subprocess
import sys

from rig import Failed, M, Probe, call, paused, show, sleep


def block(version):
    return b"%08d" % version * 512


def copy(node):
    """What the disk will hold after the power cut."""
    with paused(node):
        sleep(0.005), call("cp", "--sparse=always", node.backing, f"{node.backing}.old")


def main(c):
    c.ask("volume", "create", "v", "--size", f"{CHUNKS * 4}M", "--shared")
    writer, reader = (Probe(f"{gateway.nbd}/v") for gateway in c.gateways)

    def write(version):
        if not all(done(10) is True for done in [writer.write(i * 4 * M, block(version)) for i in range(CHUNKS)]):
            raise Failed("a write was not acknowledged")

    absent, first, second = c.nodes
    write(1), sleep(0.5), absent.kill(), write(2), sleep(1.2)

    # The monitors save no marks in the last moments before a power cut. Pausing them only makes sure of that.
    [monitor.pause() for monitor in c.monitors]
    CONTROL or copy(second)
    write(3), write(4)
    CONTROL and copy(second)
    copy(first), write(5)
    site = c.nodes + c.monitors
    [p.kill(wait=0) for p in site], [p.alive(10) for p in site]
    [os.rename(f"{node.backing}.old", node.backing) for node in (first, second)]
    [node.forget_marker() for node in c.nodes]

    [monitor.start() for monitor in c.monitors], sleep(0.5)
    reads = [reader.read(i * 4 * M) for i in range(CHUNKS)]
    [node.start() for node in c.nodes], sleep(2)
    reader.collect(0.5)
    answers = {i: got for i, done in enumerate(reads) if (got := done(-1)) is not None}
    old = [i for i, got in answers.items() if isinstance(got, bytes) and got != block(5)]
    if not old:
        return False, f"{len(answers)} of {CHUNKS} reads were answered, and none with old bytes"
    sleep(3)
    again = [reader.read(i * 4 * M)(0.5) for i in old[:8]]
    groups = c.status()["groups"]
    return True, (
        f"{len(old)} of {CHUNKS} blocks read as version {int(answers[old[0]][:8])}, though version 5 was acknowledged; "
        f"{sum(isinstance(it, bytes) and it != block(5) for it in again)} of {len(again)} still did 3 s later; "
        f"the gateway's proofs have stopped {groups['stalled']} other groups"
    )


show(main, nodes=3, gateways=2, size=256 * M)
