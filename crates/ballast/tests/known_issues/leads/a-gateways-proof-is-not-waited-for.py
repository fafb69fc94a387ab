#!/usr/bin/python3
"""The storage hosts lose power, and all three members of a group forget its last write. The gateway that made that write stays up, and
has the proof.
By default it is cut off, and another gateway reads the shared volume. With `takeover` the volume is private, and is taken from it.
With `restart` it is restarted and reaches no monitor. With `declare-lost` it is cut off from nobody, but another node, which is no
member of that group,
is declared lost before the members return. With `cuts` it is cut off while the nodes lose power 34 times more, and is heard again
before anybody reads.

The read should wait, or give the last write. With `control`, nothing happens to the gateway, and nobody is declared lost.
"""

import os
import signal
import sys
from pathlib import Path

from rig import CONTROL, Cluster, Later, block, call, connect, forget_markers, now, patiently, peek, say, sleep, until, verdict, words_of

mode = "control" if CONTROL else (sys.argv[1:] or ["cut"])[0]
cluster = Cluster(2, 1, 5)
cluster.run("volume", "create", "vm1", "--size", "4M", *["--shared"] * ("takeover" not in sys.argv))
writer = connect(cluster.unix("vm1"))
writer.pwrite(block("old"), 0)
sleep(2)
members = cluster.json("volume", "locate", "vm1", "0")["acting"]
early, absent = sorted(set(cluster.nodes) - set(members))
# The monitors save no marks in the last moments before a power cut. Pausing them only makes sure of that.
[cluster.send(it, signal.SIGSTOP) for it in cluster.monitors]
disks = [cluster.all[it]["disk"] for it in members]
[call("cp", "--sparse=always", it, it + ".old").check_returncode() for it in disks]
writer.pwrite(block("new"), 0)
cluster.stop(*cluster.nodes, *cluster.monitors)
[os.rename(it + ".old", it) for it in disks], forget_markers()

if mode in ("cut", "takeover", "restart", "cuts"):
    own = cluster.all["gateway-0"]["host"]
    far = ", ".join({cluster.all[it]["host"] for it in cluster.monitors + cluster.nodes * (mode != "restart")})
    rules = f"ip saddr {own} ip daddr {{ {far} }} drop; ip daddr {own} ip saddr {{ {far} }} drop;"
    call("nft", f"table ip cut {{ chain input {{ type filter hook input priority 0; {rules} }}; }}").check_returncode()
if mode == "restart":
    cluster.stop("gateway-0"), cluster.start("gateway-0")
cluster.start(*cluster.monitors, early)
assert until(lambda: cluster.attempt("status").returncode == 0, 30)
sleep(6)
if mode == "declare-lost":
    say(words_of(cluster.attempt("node", "declare-lost", absent, "--yes")))
    sleep(1)
cluster.start(*members)
if mode == "cuts":
    for _ in range(34):
        sleep(1), cluster.stop(*cluster.nodes), [it.unlink() for it in Path("/dev/shm").rglob("*node*")], cluster.start(*cluster.nodes)
        assert until(cluster.is_clean, 30)
    call("nft", "delete table ip cut").check_returncode(), sleep(5)
began = now()
found = Later(lambda: patiently(lambda: peek(cluster.unix("vm1", 1)), 30)).wait(25)
verdict(
    found == "old",
    "the acknowledged write was 'new', and " + (f"the block read as {found!r} after {now() - began:.0f} s" if found else "the read waits"),
)
