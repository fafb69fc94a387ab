#!/usr/bin/python3
"""A clone is being migrated, the source's gateway cannot hear the monitors, and the volume is shared. The target's write is acknowledged,
and the source then reads the parent's old bytes. With `control`, the second client comes after the sharing and is no migration's target.
With `plain`, the volume is no clone, and one member of the block's group is on the source's side of the cut."""

import os
import sys
import traceback

import nbd
from rig import BLOCK, MIB, Cluster, cut, eventually, now, say, sleep

control, plain = "control" in sys.argv, "plain" in sys.argv
try:
    c = Cluster(2, 1, 4, "--faults", size="512M")
    c.run("volume", "create", "image", "--size", "64M")
    h = c.open("image", 0)
    h.pwrite(b"O" * BLOCK, 0), h.shutdown()
    c.run("snapshot", "create", "image@base")
    stale = 0
    for attempt in range(3):
        name = f"vm{attempt}"
        c.run("volume", "create", name, "--size", "64M") if plain else c.run("volume", "clone", "image@base", name)
        source = c.open(c.json("volume", "attach", name, "--holder", "source")["export"], 0)
        source.pwrite(b"O" * BLOCK, 0 if plain else 8 * MIB), eventually(c.is_settled, 30)
        if not control:
            target = c.open(c.json("volume", "attach", name, "--holder", "target", "--migrating")["export"], 1)
        sleep(0.5)
        assert source.pread(BLOCK, 0) == b"O" * BLOCK
        side = [c.gateways[0], *c.acting(name, 0)[2:] * plain]
        with cut(side, c.others(*side) if plain else c.monitors):
            start = now()
            c.run("volume", "share", name)
            say(f"share returned after {now() - start:.2f} s")
            is_written = False
            try:
                if control:
                    target = c.open(c.json("volume", "attach", name, "--holder", "target")["export"], 1)
                data = nbd.Buffer.from_bytearray(bytearray(b"N" * BLOCK))
                sent = target.aio_pwrite(data, 0)
                if not eventually(lambda: target.poll(100) * 0 or target.aio_command_completed(sent), 15, 0):
                    print("the write of N still waits after 15 s", flush=True)
                    os._exit(1)
                say(f"the write of N was acknowledged after {now() - start:.2f} s")
                is_written, buffer = True, nbd.Buffer(BLOCK)
                cookie = source.aio_pread(buffer, 0)
                if eventually(lambda: source.poll(100) * 0 or source.aio_command_completed(cookie), 5, 0):
                    say("the source then reads", bytes(buffer.to_bytearray()[:4]))
                    stale += buffer.to_bytearray() != b"N" * BLOCK
            except nbd.Error as error:
                assert is_written, error
                say("the source was disconnected:", error.string)
        source = target = None
        sleep(2)
except Exception as failure:
    traceback.print_exc()
    print("could not set up:", failure, flush=True)
    os._exit(2)
print(f"{stale} of 3 reads that began after an acknowledged write returned the old bytes", flush=True)
os._exit(1 if stale else 0)
