#!/usr/bin/python3
"""`node drain --wait` says "Drained, and safe to remove" if the drain is called off while it waits.
The control lets the drain finish."""

import os
import subprocess

from rig import BALLAST, CONTROL, MIB, Cluster, verdict

c = Cluster(nodes=4, size="512M")
c.run("volume", "create", "db", "--size", "32M")
c.write("db", 0, os.urandom(32 * MIB))
c.terminate("node-0")  # This keeps the drain from finishing at once.
words = [BALLAST, "--cluster", c.dir, "node", "drain", "node-3", "--wait"]
drain = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
assert c.until(lambda it: it["nodes"][3]["draining"]), "the drain did not begin"
if not CONTROL:
    c.run("node", "undrain", "node-3")
c.start("node-0")
said, groups = drain.communicate(timeout=90)[0].strip(), c.status()["nodes"][3]["acting"]
verdict(drain.returncode == 0 and groups, f"the drain exited {drain.returncode} with {said!r}, and node-3 acts in {groups} groups")
