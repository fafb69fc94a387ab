#!/usr/bin/python3
"""A VM is replaced with `attach --force`, and its successor writes. The old VM's host comes back and is emptied by hand, as qemu.md
describes a migration:
`attach --migrating`, migrate, and detach the source's holder. The old VM's waiting write comes with it.

The successor should keep its volume and its bytes. With `control`, the old VM is not migrated, and only tries its own export again.
"""

import nbd
from rig import CONTROL, Cluster, Later, block, connect, peek, poke, say, verdict, words_of

cluster = Cluster(3)
cluster.run("volume", "create", "vm1", "--size", "1M")
old = cluster.uri(cluster.run("volume", "attach", "vm1", "--holder", "vm1@host0"), 0)
poke(old, "old")
new = cluster.uri(cluster.run("volume", "attach", "vm1", "--holder", "vm1@host1", "--force"), 1)
successor = connect(new)
successor.pwrite(block("new"), 0)
if not CONTROL:
    attached = cluster.attempt("volume", "attach", "vm1", "--holder", "vm1@host2", "--migrating")
    if attached.returncode:
        verdict(False, "the attachment was refused: " + words_of(attached))
    say("attach --migrating said:", words_of(attached))
    old = cluster.uri(attached.stdout.strip(), 2)
outcome = Later(lambda: poke(old, "stale") or "landed").wait(8) or "waits"
cluster.run("volume", "detach", "vm1", "--holder", "vm1@host0")
try:
    found, fate = bytes(successor.pread(4096, 0)).rstrip(b"\0").decode(), "goes on"
except nbd.Error:
    found, fate = peek(old), "has been cut off"
verdict(found != "new", f"the replaced VM's write: {outcome}; its successor {fate}, and the block holds {found!r}")
