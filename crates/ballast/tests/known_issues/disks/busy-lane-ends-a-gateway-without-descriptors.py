#!/usr/bin/python3 -B
"""Clients take all of a gateway's 1,024 descriptors. A guest that was connected before then reads as fast as it can.

    control   The clients leave a hundred descriptors free.

A lane takes a courier only if there are six processors for each lane. If this script has fewer, it has the C library say six."""

import os
import signal
import socket
import struct
import threading
from contextlib import suppress
from pathlib import Path

import nbd
from rig import BLOCK, CONTROL, DIR, MIB, Cluster, Failed, call, now, play, read, say, sleep, until

LIMIT = 1024
SIX = """#define _GNU_SOURCE
#include <sched.h>
int sched_getaffinity(pid_t p, size_t n, cpu_set_t *s) { CPU_ZERO_S(n, s); for (int i = 0; i < 6; i++) CPU_SET_S(i, n, s); return 0; }
"""


def flood(disk, stop):
    """Reads of 4 KiB, sent without a pause. The replies are thrown away."""
    link = socket.socket(fileno=os.dup(disk.aio_get_fd()))
    link.setblocking(True)
    requests = b"".join(struct.pack(">IHHQQI", 0x25609513, 0, 0, n, n * 37 % 16384 * BLOCK, BLOCK) for n in range(4096))

    def repeat(step):
        with suppress(OSError):
            while not stop.is_set() and step() != b"":
                pass

    for step in (lambda: link.sendall(requests), lambda: link.recv(MIB)):
        threading.Thread(target=repeat, args=[step], daemon=True).start()


def main():
    c = Cluster()
    gateway = c.gateways[0]
    gateway.kill(signal.SIGTERM)
    gateway.argv = ["prlimit", f"--nofile={LIMIT}:{LIMIT}", *gateway.argv]
    if len(os.sched_getaffinity(0)) < 6:
        (DIR / "six.c").write_text(SIX), call("cc", "-shared", "-fPIC", "-o", DIR / "six.so", DIR / "six.c")
        gateway.argv = ["env", f"LD_PRELOAD={DIR}/six.so", *gateway.argv]
    gateway.start()
    for name in ("busy", "quiet", "many"):
        c.ask("volume", "create", name, "--size", "64M")

    def connect(name):
        with suppress(nbd.Error):
            return c.open(name)

    busy, quiet = until(lambda: connect("busy"), 20), connect("quiet")
    quiet.pwrite(b"x" * BLOCK, 0)

    def used():
        return len(os.listdir(f"/proc/{gateway.pid}/fd"))

    call("prlimit", f"--pid={os.getpid()}", "--nofile=4096")
    others = []
    while used() < LIMIT - 100 * CONTROL and len(others) < LIMIT:
        others.append(c.open("many"))
    sleep(3)
    if read(quiet, 0, BLOCK, 10) != b"x" * BLOCK:
        raise Failed("the gateway does not serve with so many connections, even while it is calm")
    say(f"{len(others)} more connections are open, the gateway has {used()} descriptors, and it still serves")
    stop, has_courier, end = threading.Event(), False, now() + 60
    flood(busy, stop)
    while gateway.alive(0.2) and now() < end and not has_courier:
        with suppress(OSError):
            has_courier = any("courier" in it.read_text() for it in Path(f"/proc/{gateway.pid}/task").glob("*/comm"))
    if gateway.alive(3) and read(quiet, 0, BLOCK, 20) == b"x" * BLOCK:
        return False, f"the gateway goes on serving, {'with' if has_courier else 'without'} a courier"
    log = (c.dir / f"logs/{gateway.name}.log").read_text().splitlines()
    return True, f"the gateway {'no longer answers' if gateway.alive() else 'ended by itself'}: {log[-1]}"


play(main)
