#!/usr/bin/python3
"""One monitor's disk hangs, so it can vote on nothing. After 4 s, `monitor ok-to-stop` still says that a sound monitor
may be stopped. Once that has been stopped, no order is carried out and a dead node is not dropped, so writes hang.
With `remove`, the sound monitor is removed, which `monitor remove` should refuse. The control leaves the disk sound."""

import sys
import time

import nbd
from admin import Cluster
from rig import CONTROL, verdict

c = Cluster()
disk = c.give_fault_disk("monitor-2")
c.run("volume", "create", "db", "--size", "4M")
guest = nbd.NBD()
guest.set_export_name("db")
guest.connect_unix(f"{c.dir}/gateway-0.sock")
guest.pwrite(bytes(4096), 0)
time.sleep(8)
if not CONTROL:
    disk("stall")
time.sleep(4)
print([(it["name"], it["state"], it["slow"]) for it in c.json("monitor", "list")])
verb = "remove" if "remove" in sys.argv else "ok-to-stop"
done = c.attempt("monitor", verb, "monitor-1")
said = (done.stdout + done.stderr).splitlines()[0]
if done.returncode == 0:
    c.terminate("monitor-1")
created = c.attempt("volume", "create", "other", "--size", "4M")
c.kill("node-1")
cookie, deadline = guest.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"x" * 4096)), 0), time.monotonic() + 20
while not (is_written := guest.aio_command_completed(cookie)) and time.monotonic() < deadline:
    guest.poll(100)
disk("heal")
verdict(
    created.returncode or not is_written,
    f'`monitor {verb} monitor-1` said "{said}"; then `volume create` exited {created.returncode}, '
    f"and after one node's death a write {'was answered' if is_written else 'had no answer in 20 s'}",
)
