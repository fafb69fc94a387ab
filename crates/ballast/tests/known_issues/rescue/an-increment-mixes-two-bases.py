#!/usr/bin/python3
"""A diff is fetched a page at a time, and each page looks its snapshots up by name. Nothing holds the older one open, so if it is
deleted and taken again meanwhile, as a job that rotates `@last` does, the answer is right for neither. The script asks NBD's
`ballast:changed:`, or with the argument `export`, `snapshot export --from --by-name`. A page that is asked for between the two
commands fails safely, so the asker is paused for that moment. The control rotates afterwards."""

import os
import signal
import struct
import subprocess
import sys
import threading
import time

import nbd
from rig import BALLAST, CONTROL, GIB, Cluster, allow, verdict

allow(115)
c = Cluster(size="512M")
PAGES, PAGE = 400, 256 * GIB
before, after = [page * PAGE for page in range(PAGES)], [page * PAGE + GIB for page in range(PAGES)]


def touch(offsets):
    guest = c.open("db")
    for offset in offsets:
        guest.pwrite(b"x" * 4096, offset)
    guest.shutdown()


def ask_nbd():
    handle, changed = nbd.NBD(), set()
    handle.set_export_name("db@new")
    handle.add_meta_context("ballast:changed:last")
    handle.connect_unix(f"{c.dir}/gateway-0.sock")
    for offset in before + after:
        handle.block_status(4096, offset, lambda _context, at, runs, _error: changed.update([at] * (runs[1] & 1)))
    return changed


def ask_export():
    words = [BALLAST, "--cluster", c.dir, "snapshot", "export", "db@new", "stream", "--from", "db@last", "--by-name"]
    export = subprocess.Popen(words)
    pids.append(export.pid)
    assert export.wait() == 0, "the export failed"
    stream, at, changed = open("stream", "rb").read(), 12, set()
    while at < len(stream):
        kind, offset, length = struct.unpack_from("<cQQ", stream, at)
        at += 25 + length * (kind in b"sw")
        changed.update([offset] * (kind in b"wz"))
    return changed


def ask():
    try:
        answers.append(ask_export() if "export" in sys.argv else ask_nbd())
    except (nbd.Error, AssertionError) as error:
        answers.append(str(error).strip())


c.run("volume", "create", "db", "--size", PAGES * PAGE)
c.run("snapshot", "create", "db@last")
touch(before)
c.run("snapshot", "create", "db@new")
touch(after)
answers, pids = [], [c.all["gateway-0"]["pid"]]
(asker := threading.Thread(target=ask)).start()
asker.join() if CONTROL else time.sleep(0.3)
os.kill(pids[0] if CONTROL else pids[-1], signal.SIGSTOP)
if c.attempt("snapshot", "delete", "db@last", "--yes").returncode == 0:
    c.run("snapshot", "create", "db@last")
os.kill(pids[0] if CONTROL else pids[-1], signal.SIGCONT)
asker.join()
if isinstance(answers[0], str):
    verdict(False, f"it failed, and said so: {answers[0]}")
first, second = len(set(before) - answers[0]), len(set(after) - answers[0])
verdict(first and second, f"it succeeded, and of {PAGES} changes left out {first} from the first `last`, or {second} from the second")
