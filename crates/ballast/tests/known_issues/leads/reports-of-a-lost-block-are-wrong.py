#!/usr/bin/python3
"""One block of a snapshot rots on all three disks. Its volume has overwritten it since, and a clone still reads it.
By default, `status` should name who has lost it, and not the volume that reads rightly. With `scrub`, `scrub --wait` should not exit 0
when it leaves the block corrupt.
With `flatten`, `volume flatten --wait --give-up-lost-blocks` should not fail if the flattening succeeds.

With `control`, two disks rot and not three.
"""

import os
import signal
import sys
from contextlib import suppress

from rig import CONTROL, Cluster, Later, connect, now, peek, poke, sleep, until, verdict, words_of

cluster, data = Cluster(1), os.urandom(4096)
cluster.run("volume", "create", "db", "--size", "4M")
handle = connect(cluster.uri("db"))
handle.pwrite(data, 0), handle.shutdown()
cluster.run("snapshot", "create", "db@base"), cluster.run("volume", "clone", "db@base", "clone")
poke(cluster.uri("db"), "new"), sleep(3)
cluster.stop(*cluster.nodes, number=signal.SIGTERM)
for name in cluster.nodes[CONTROL:]:
    disk, end = os.open(cluster.all[name]["disk"], os.O_RDWR), 0
    with suppress(OSError):
        while True:
            end = os.lseek(disk, at := os.lseek(disk, end, os.SEEK_DATA), os.SEEK_HOLE)
            os.pwrite(disk, os.pread(disk, end - at, at).replace(data[:64], bytes(64)), at)
    os.close(disk)
cluster.start(*cluster.nodes)
assert until(cluster.is_clean, 30)
sleep(2)
scrubbed = cluster.attempt("scrub", "--wait")
assert f"{3 - CONTROL} corrupt" in words_of(scrubbed), words_of(scrubbed)
if "scrub" in sys.argv:
    verdict(
        scrubbed.returncode == 0 and " 0 repaired" in scrubbed.stdout, f"`scrub --wait` exited {scrubbed.returncode}: {words_of(scrubbed)}"
    )
if "flatten" in sys.argv:
    began, flattened = now(), cluster.attempt("volume", "flatten", "clone", "--wait", "--give-up-lost-blocks")
    took, is_flat = now() - began, until(lambda: not cluster.json("volume", "info", "clone")["parent"], 60)
    verdict(
        flattened.returncode and is_flat,
        f"it exited {flattened.returncode} after {took:.0f} s, and the clone was flat after {now() - began:.0f} s: {words_of(flattened)}",
    )
found = {it: Later(lambda: peek(cluster.uri(it))).wait(60) for it in ("db", "clone")}
found = {name: "EIO" if isinstance(it, Exception) else "right bytes" for name, it in found.items()}
named = [it["volume"] for it in cluster.json("status")["lost_blocks"]]
verdict("db" in named and found["db"] != "EIO", f"`status` names {named}, and reads give {found}")
