#!/usr/bin/python3
"""In a power cut, two disks forget their last writes. The third keeps them all, but one bit rots in its journal, in another
volume's block. Nobody waits for it, and it is overwritten with the old bytes. The control leaves that bit alone.
With `pair`, one node has been dead for a while, so only one disk has to forget."""

import os
import sys
import time

from damage import BLOCK, blocks_of, stored_ranges, try_read
from rig import CONTROL, Cluster, allow, until, verdict, within


def places(block):
    with open(c.all["node-2"]["disk"], "rb") as disk:
        ranges = stored_ranges(disk.fileno())
        return [start + at for start, end in ranges if (at := os.pread(disk.fileno(), end - start, start).find(block)) >= 0]


allow(110)
c = Cluster(size="256M")
old, new, unrelated = os.urandom(8 * BLOCK), os.urandom(8 * BLOCK), os.urandom(BLOCK)
c.run("volume", "create", "db", "--size", "4M")
c.run("volume", "create", "other", "--size", "4M")
guest, neighbour = c.open("db"), c.open("other")
guest.pwrite(old, 0)
dead = ["node-0"] if "pair" in sys.argv else []
forgetful = [name for name in ("node-0", "node-1") if name not in dead]
c.kill(*dead)
time.sleep(4)
for name in forgetful:
    c.save_disk(name, f"{name}.image")
neighbour.pwrite(unrelated, 0)
for number, block in enumerate(blocks_of(new)):
    guest.pwrite(block, number * BLOCK)
c.kill(*c.all)
c.forget_markers()
for name in forgetful:
    c.put_disk(name, f"{name}.image")
if not CONTROL:
    with open(c.all["node-2"]["disk"], "r+b") as file:
        os.pwrite(file.fileno(), bytes([unrelated[0] ^ 1]), places(unrelated)[0])
assert all(map(places, blocks_of(new))), "node-2 lacks some write"
c.start(*[name for name in c.all if name not in dead])
for name in dead:
    # After a power cut the monitors admit no gateway until they have heard that node, or it has been given up.
    assert until(lambda name=name: c.attempt("node", "declare-lost", name, "--yes").returncode == 0, 40, 1)
assert c.until(lambda it: all(gateway["up"] for gateway in it["gateways"]))
guest = until(lambda: not isinstance(handle := within(10, lambda: c.open("db")), Exception) and handle)
got = try_read(guest, 0, len(new), 25)
if got in (new, "waits"):
    verdict(False, "the read gave the acknowledged bytes" if got == new else "the read waits")
c.start(*dead)
c.until_clean()
seen = "the overwritten bytes" if got == old else repr(got[:8])
verdict(True, f"node-2's disk had all 8 writes, yet the read gave {seen}, and `health` exits {c.attempt('health').returncode}")
