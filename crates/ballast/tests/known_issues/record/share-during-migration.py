#!/usr/bin/python3
"""A clone is being migrated, the source's gateway cannot hear the monitors, and the volume is shared. The target's write is acknowledged,
and the source then reads the parent's old bytes. With `control`, the second client comes after the sharing and is no migration's target.
With `plain`, the volume is no clone, and one member of the block's group is on the source's side of the cut."""

import os
import sys
import traceback

import nbd
from rig import B, Cluster, M, connect, cut, now, say, sleep, until

control, plain = "control" in sys.argv, "plain" in sys.argv
try:
    c = Cluster(nodes=4)
    c.ask("volume", "create", "image", "--size", "64M")
    h = connect(c.gateways[0], "image")
    h.pwrite(b"O" * B, 0), h.shutdown()
    c.ask("snapshot", "create", "image@base")
    stale = 0
    for attempt in range(3):
        name = f"vm{attempt}"
        c.ask("volume", "create", name, "--size", "64M") if plain else c.ask("volume", "clone", "image@base", name)
        source = connect(c.gateways[0], c.json("volume", "attach", name, "--holder", "source")["export"])
        source.pwrite(b"O" * B, 0 if plain else 8 * M), until(c.clean, 30)
        if not control:
            target = connect(c.gateways[1], c.json("volume", "attach", name, "--holder", "target", "--migrating")["export"])
        sleep(0.5)
        assert source.pread(B, 0) == b"O" * B
        side = [c.gateways[0], *c.acting(name, 0)[2:] * plain]
        with cut(side, c.others(*side) if plain else c.monitors):
            start = now()
            c.ask("volume", "share", name)
            say(f"share returned after {now() - start:.2f} s")
            is_written = False
            try:
                if control:
                    target = connect(c.gateways[1], c.json("volume", "attach", name, "--holder", "target")["export"])
                data = nbd.Buffer.from_bytearray(bytearray(b"N" * B))
                sent = target.aio_pwrite(data, 0)
                if not until(lambda: target.poll(100) * 0 or target.aio_command_completed(sent), 15, 0):
                    print("the write of N still waits after 15 s", flush=True)
                    os._exit(1)
                say(f"the write of N was acknowledged after {now() - start:.2f} s")
                is_written, buffer = True, nbd.Buffer(B)
                cookie = source.aio_pread(buffer, 0)
                if until(lambda: source.poll(100) * 0 or source.aio_command_completed(cookie), 5, 0):
                    say("the source then reads", bytes(buffer.to_bytearray()[:4]))
                    stale += buffer.to_bytearray() != b"N" * B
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
