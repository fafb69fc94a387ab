#!/usr/bin/python3
"""Backups ask for the block status of clones whose image has had random writes of 4 KiB, and get no answer.
Another volume's writes wait meanwhile.

Each backup is one `nbdinfo --map`, which has one request under way. With `pipelined`, one client sends 64 at once.
With `control` the image is flattened first, so the same blocks lie in one level."""

import random
import subprocess
import sys
import threading
import time

import nbd
from rig import CONTROL, MIB, Cluster, finish, isolate, wait_for

BACKUPS, PIPELINED, SIZE = 16, 64, 256 * MIB
PATIENCE, LONGEST_WRITE = 60, 10

c = Cluster(isolate(200) + "/cluster")
c.do("volume", "create", "base", "--size", SIZE)
c.do("volume", "create", "other", "--size", "64M")
c.write("base", 0, b"b" * 4096)
c.do("snapshot", "create", "base@s")
c.do("volume", "clone", "base@s", "image")
image, dice = c.open("image"), random.Random(1)
block = nbd.Buffer.from_bytearray(bytearray(b"i" * 4096))
for offset in range(0, SIZE, 4096):
    if dice.random() < 0.5:
        image.aio_pwrite(block, offset, lambda error: 1)
    while image.aio_in_flight() > 64:
        image.poll(-1)
while image.aio_in_flight():
    image.poll(-1)
image.shutdown()
if CONTROL:
    c.do("volume", "flatten", "image", "--wait")
c.do("snapshot", "create", "image@s")
c.do("volume", "clone", "image@s", "vm", "--count", BACKUPS)

other, waits, sent, errors = c.open("other"), [0], [time.monotonic()], []


def use_other():
    try:
        while True:
            sent[0] = time.monotonic()
            other.pwrite(b"o" * 4096, dice.randrange(16) * 4 * MIB)
            waits.append(time.monotonic() - sent[0])
            time.sleep(0.01)
    except nbd.Error as error:
        errors.append(error)


threading.Thread(target=use_other, daemon=True).start()
time.sleep(2)
before, began = max(waits), time.monotonic()
if "pipelined" in sys.argv:
    asked, client = PIPELINED, c.open("vm-0", contexts=["base:allocation"])
    for _ in range(asked):
        client.aio_block_status(SIZE, 0, lambda *extents: 0, lambda error: 1)
    while client.aio_in_flight() and time.monotonic() - began < PATIENCE:
        client.poll(100)
    ended = asked - client.aio_in_flight()
else:
    asked, exports = BACKUPS, [f"{c.all['gateway-0']['nbd']}/vm-{number}" for number in range(BACKUPS)]
    backups = [subprocess.Popen(["nbdinfo", "--map", "--totals", it], stdout=subprocess.DEVNULL) for it in exports]
    wait_for(lambda: all(it.poll() is not None for it in backups), PATIENCE)
    ended = sum(it.poll() == 0 for it in backups)
took, worst = time.monotonic() - began, max(*waits, time.monotonic() - sent[0])
print(c.run("health").stdout.strip())
finish(
    ended < asked or worst > LONGEST_WRITE or bool(errors),
    f"{ended} of {asked} maps of 256 MiB had ended after {took:.1f} s. A write to another volume waited "
    f"{worst:.2f} s, against {before:.3f} s before{''.join(f', and got: {it}' for it in errors)}",
)
