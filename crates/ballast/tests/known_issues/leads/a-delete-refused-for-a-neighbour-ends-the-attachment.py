#!/usr/bin/python3
"""`volume delete --force` is given while a backup reads the bare name on the same gateway, and is refused for that.

A refused order should leave the VM as it was. With `control`, it is given without `--force`.
"""

import nbd
from rig import CONTROL, Cluster, block, connect, say, verdict, words_of

cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "--size", "4M")
export = cluster.uri(cluster.run("volume", "attach", "vm1", "--holder", "vm1@host0"))
guest = connect(export)
guest.pwrite(block("one"), 0)
backup = connect(cluster.uri("vm1"))
deleted = cluster.attempt("volume", "delete", "vm1", "--yes", *["--force"] * (not CONTROL))
say(words_of(deleted))
if deleted.returncode == 0:
    verdict(False, "the volume was deleted")
try:
    guest.pwrite(block("two"), 0)
except nbd.Error:
    verdict(True, f"the deletion was refused, but the VM has lost its disk, and the attachments are {cluster.attachments('vm1')}")
verdict(False, "the deletion was refused, and the VM goes on")
