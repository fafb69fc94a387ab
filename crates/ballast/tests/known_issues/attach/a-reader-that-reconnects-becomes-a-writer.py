#!/usr/bin/python3
"""QEMU opens an attached volume by its bare name, with `reconnect-delay`, and reads a block. The holder writes that block and is
detached. Then the gateway is restarted.

Its stale write should be refused still. With `control`, its connection never ends.
"""

import signal
import subprocess

from rig import CONTROL, DIR, Cluster, block, connect, peek, say, sleep, spawn, until, verdict


def printed():
    return (DIR / "reader.log").read_text()


def tell(line):
    reader.stdin.write(line.encode() + b"\n")
    reader.stdin.flush()


cluster = Cluster(1)
cluster.run("volume", "create", "vm1", "--size", "1M")
export = cluster.run("volume", "attach", "vm1", "--holder", "one")
path = cluster.all["gateway-0"]["nbd_socket"]
options = f"driver=nbd,server.type=unix,server.path={path},export=vm1,reconnect-delay=30"
reader = spawn("reader", "stdbuf", "-oL", "qemu-io", "--image-opts", options, stdin=subprocess.PIPE)
tell("read 0 4k")
assert until(lambda: "read 4096/4096" in printed(), 20), printed()
holder = connect(cluster.uri(export))
holder.pwrite(block("new"), 0)
holder.shutdown()
cluster.run("volume", "detach", "vm1", "--holder", "one")
if not CONTROL:
    cluster.stop("gateway-0", signal.SIGTERM)
    cluster.start("gateway-0")
    sleep(3)
tell("write -P 0x78 0 4k")
assert until(lambda: "wrote" in printed() or "write failed" in printed(), 60), printed()
say("the reader's write was", "taken" if "wrote" in printed() else "refused")
reader.stdin.close()
reader.wait(40)
found = peek(cluster.uri(cluster.run("volume", "attach", "vm1", "--holder", "one", "--force")))[:8]
verdict(found != "new", f"the first block holds {found!r}")
