#!/usr/bin/python3
"""A VM that writes is migrated by hand over NBD, as qemu.md says, with both QEMUs on one gateway. Its first request on the target is a
trim of 1 MiB. The source's QEMU quits in good order, and is detached, which should succeed.
With `unfinished`, the QEMUs use two gateways of a cluster that release 0.3 ($OLD_BALLAST) has made, before `upgrade finish`.

With `control`, the first request is a small write.
"""

import os
import signal
import sys

from qemu import Qemu
from rig import BALLAST, CONTROL, Cluster, Later, patiently, sleep, until, verdict, words_of

is_unfinished = "unfinished" in sys.argv
cluster = Cluster(2, program=os.environ["OLD_BALLAST"] if is_unfinished else BALLAST)
if is_unfinished:
    cluster.stop(*cluster.all, number=signal.SIGTERM)
    cluster.program = BALLAST
    cluster.start(*cluster.all)
    until(cluster.is_clean, 30)
patiently(lambda: cluster.run("volume", "create", "vm1", "--size", "64M"))


def start(holder, gateway, attach=(), options=()):
    uri = cluster.unix(cluster.run("volume", "attach", "vm1", "--holder", holder, *attach), gateway)
    return Qemu(holder, "-drive", f"if=none,id=disk,format=raw,discard=unmap,file={uri}", *options)


def request(qemu, words):
    qemu.ask("human-monitor-command", command_line=f'qemu-io disk "{words}"')
    return "has ended"


source = start("source", 0)
target = start("target", int(is_unfinished), ["--migrating"], ["-incoming", "unix:migration.sock"])
sleep(1)
request(source, "write 0 4k")
source.ask("migrate", uri="unix:migration.sock")
assert until(lambda: target.ask("query-migrate").get("status") == "completed", 30)
target.ask("cont")
first = Later(lambda: request(target, "write 1M 4k" if CONTROL else "discard 1M 1M"))
assert until(lambda: "waits at a migration's target" in cluster.attempt("status", "--json").stdout, 60)
source.process.terminate(), source.process.wait()
assert not is_unfinished or until(lambda: "gateway-0" not in cluster.json("volume", "info", "vm1")["open_on"], 60)
sleep(3)
done = cluster.attempt("volume", "detach", "vm1", "--holder", "source")
outcome = first.wait(10) or "still waits"
verdict(done.returncode != 0 or outcome != "has ended", f"the target's request {outcome}, and the detach said: {words_of(done)[:110]}")
